# FIX gateway

**Problem.** Persist the inbound sequence number only after the cluster has acknowledged, and still book 80% of the rate
at which QuickFIX/J alone receives.

## What QuickFIX/J 3.0.0's source showed

- Without a dictionary a repeated tag rejects the whole report. The gateway's message class accepts repeats.
- A message that the session layer rejects consumes its sequence number and never reaches the application. Keeping it from
  `toAdmin` had a race, because the number advances before the reject is sent. The store now checks before each increment.
- The session closes a `Closeable` store when it stops, which broke the final commit.

## Rate

`benchmarks/fix-gateway`, 1 million reports a round, first round omitted as warm-up. The machine was shared (load average
20 to 80 on 32 cores) and the baseline alone ranged from 101,000 to 310,000 reports/s, so the ratios are rough.

| Design | Gateway, reports/s | Ratios | Profile |
| --- | --- | --- | --- |
| Map and submit on the session thread | 71,000 | 0.41 | The callback was 60% of the session threads' samples. |
| Queue parsed messages; map in batches on a second thread | 114,000 to 146,000 | 1.13, 0.69, 0.85, 0.65, 0.43 | That thread was the limit, mostly at the first read of each field object. |
| Queue the text and scan it again; parse dates without a formatter | 143,000 to 148,000 | 0.78, 0.84 | Not profiled. The first two rows ran under the profiler, and a 90 s timeout ended this run after three rounds. |

The last design is in the product. On a quiet machine at 6928392 it booked 244,000 and 250,000 reports/s, ratios 0.93 and
0.83, after a warm-up round at 0.85. A 50 s timeout ended that run after three rounds.

The first benchmark run never ended. It waited for 1 million `applied` results, but a fill that the client retries can be
acknowledged as `duplicate`; a later run showed 36 of them. It now counts both and checks the cluster's fill count.
