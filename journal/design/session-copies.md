# Copies and retries on the session threads

## Problem

After [the cache on the sequencer](recent-copies.md), the bursty variant had a p99 of 12 ms, against 3.2 ms for the peer. A burst
brings 2.5 million new fills/s and half as many copies; the sequencer took 1.6 million submissions/s. Each copy cost it a lookup.
It also split the span of new fills, which then averaged two, and added a sequence range of 16 bytes to the log entry. A copy whose
original was still in flight was logged, so a growing queue made every copy more expensive.

## Options

| Design | Outcome |
| --- | --- |
| Hold a frame until the originals of its copies have applied | Not built. Nearly every frame of a burst would wait one more commit, and the waits chain from gateway to gateway |
| Give copies early results inside the prepared batch | Not built. The spans would stay as short |
| Find copies through the ID index, like old retries | Not built. Each would copy and search a 4 KiB block that another core has just written |
| Remove a copy from its frame if its original is **admitted** | Built first. Unstable under a backlog; see below |
| Remove it if its original is admitted **or queued**, and admit its frame after that original | Chosen |

The session loops share a table of their newest fills' bytes. A copy leaves its frame before parsing, so the sequencer sees a
batch of only new fills. Its result is derived from the original's when the frame is answered. Old retries are looked up on the
session and reader threads, and the connection's later frames wait behind them.

## Why the results hold

| Concern | Rule |
| --- | --- |
| Authorization | A fill of a source that the sender may not use is never compared |
| Conflicts | Only equal bytes of equal length are a copy |
| A client's order | The frame is admitted after the original, so its later commands cannot commit without it |
| The original is refused at admission | The sequencer parses the whole frame again, copies included |
| Leader changes | Abandoned proposals start an epoch. A frame with copies from an earlier one fails, and the client resends it |
| Cancels, corrections, closed dates | Admitting an amendment evicts its fill; an administrator's command starts an epoch |
| Rejected originals | A copy waits only for a fill that passed the session thread's validation. If a concurrent booking or an overflow rejects it anyway, the copy is `unknown` with `out_of_order`: an earlier command of its own client may have removed the cause |

That validation exists only in batches of 8 fills or more, so a copy of a smaller batch that is still in flight is logged as before.

## What went wrong

- **The first design fed its own backlog.** With a queue before admission, copies missed their originals, were logged, and often
  overtook them. For each overtaken fill the sequencer then looked up the reason of a duplicate: 21% of its time in one profile
  under a backlog. The chosen design does not depend on the queue's length.
- A resent frame looked for duplicates before its earlier attempt had applied. It would have missed an original in flight and
  reported the copy as unknown, so that fence now comes first.
- The simulator, whose workload now repeats half of its bursts from a second client, found two crashes. A frame was released while
  its original was still being checked; and a fill that a second resolution had marked, but that applied normally, had no result object.

## Measurements

A probe build stamped each frame at ten stages; see experiments/latency-probe (`experiments/latency-probe`). One run of 12 s each on a quiet 32-core
host, whose steady p99 was 1.5 ms. Means in µs over the fills near p99:

| Threads | Total | Pacing | To the leader | Prepare | Admission | Batching | Commit | Apply | Back to the session | Reply |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Default: 3 session threads | 3,972 | 398 | 507 | 162 | 674 | 91 | 1,392 | 278 | 356 | 105 |
| 5, and 6 generator loops | 4,198 | 374 | 90 | 201 | 1,478 | 149 | 1,112 | 429 | 290 | 66 |

So the session threads and the sequencer saturate together, and more session threads only move the queue. Copies, retries and
the reuse of objects were not timed separately.

## The next bottlenecks

With every burst fixed at 7 ms, the probe switched each change on and off every 250 ms. Each value is one run's change in the p99 of a period;
* marks a contended host.

| Change | p99 | Decision |
| --- | --- | --- |
| Clients send a frame at least every 250 µs | +35% | No; it showed that frames cost more than waiting |
| Two frames per round trip instead of three | 0%*, -10% | Adopted for round trips up to 3 ms |
| Frames at least 450 µs apart while 24 commands are pending | +2%*, +1% | No |
| Large writes to peers on other threads | +2%, -7%* | Adopted, for [the highest rate](highest-rate.md) |
| Background writes wait up to 15 ms for a burst to end | -8%*, -4% | No: it must also tell a burst from overload |
| Smaller apply steps | -5%, -1%*, 0% | No |
| One socket read per iteration | -5%, +9%* | No |
| Entries half as often; twice as often | -1%; +7%* | No |

To stay within twice the steady p99, a burst may queue for about 1 ms. That takes about 90% of its rate of 3.75 million submissions/s. A
burst of 7 ms now ends about 3.5 ms late, which implies 2.5 million. The sequencer would have to share deduplication with other threads, and the
session threads would have to number five. That is 6.5 cores at any load, more than the peer's 5.1.

All of that tuning used runs of under a minute. Three runs of 60 s on another host then gave a p99 of 6.7, 6.8 and 7.7 ms, about four times the steady one, against 24 ms for
0.1.0. The difference was not profiled. One candidate is that retries outlive the history's cache after about 20 s, so that frames wait for disk reads.
