# Scale scenarios at full size

The scenarios had run only at small sizes. One run with 20 million rows had a p99 of 168 ms and signs of elections.
All figures below are single runs unless several are listed. Old and new versions were not timed alternately.

## Twenty million rows

The guess was that the collector copies cut parts. The first GC log, on a machine with a load average of 60 to 100,
showed an earlier problem: five pauses of 208 to 306 ms while a million instruments were loading, against an election
timeout of 140 ms. Each instrument was about eight objects. That run was stopped during the load.

| Change | Result |
| --- | --- |
| `PackedMap` holds instruments and accounts encoded, up to 32 per array | Pauses of 5 to 12 ms in that phase, but on a quieter machine, so not all of the gain is the change's. A second run had up to 32 ms |
| Cut parts and the instrument index in 4 MiB arrays, which G1 does not copy | Not measured alone. With both: no election, cuts p50 141 and max 156 ms, but **p99 still 211 ms** |
| The generator compares marks one at a time | p99 15.8 ms; cuts 151 and 173 ms |

So the guess did not explain the tail. Once the replicas' logs showed no pause over 48 ms in the measured period, the
generator was left: it held two million `Mark` objects for each cut, and its pauses count as latency. Its warm-up now also
waits for each comparison, and it computes the profit of the final cut only.

Still open: a follower's first collection after a large cut takes about 46 ms, probably to copy the encoded reference
sections. Keeping a margin of touched heap by allocating arrays was rejected on paper: until the next collection they
occupy exactly the regions that they were meant to prepare.

## A full day

The billion IDs and the 390 cuts need the same fills, so they became one scenario, with a sample of 20 old cuts.

Its first complete run **failed**: an old cut made no progress for 30 s. Thread dumps showed the replay asleep in the I/O
pacer, with 1 s of CPU in 11. It read up to 400 MB at the 20% duty cycle of background writes, and a busy disk lengthens the
pauses too. Replay is single-threaded and computes between reads, so it now runs unpaced. Exports stay paced.

`--scenario full-day --replicas 1 --fills 250000000 --fills-time-limit 40s --duration 5s`, 0d8a209, 32 cores of its own:
1.92 million fills/s, 84 million IDs, memory growth of 6.4 bytes per ID, history 51.3 and index 8.0 bytes per ID. Old cuts
took p50 2.2 and max 3.9 s. Meanwhile the p99 was 51 ms instead of 1.6, on the only replica; with three, clients ask a
follower first. On the overloaded machine the same load reached only 0.4 to 0.6 million fills/s.

`--scenario trading-days --replicas 1 --fills 50000000 --duration 2s`, in MB:

| After day | Log | History | Index | Checkpoints | Resident |
| --- | --- | --- | --- | --- | --- |
| 1 | 402 | 363 | 56 | 20 | 2,848 |
| 2 | 603 | 620 | 96 | 63 | 2,848 |
| 6 | 603 | 620 | 96 | 153 | 2,843 |
| 10 | 637 | 620 | 96 | 246 | 3,081 |

Checkpoints grow by one pinned cut a day. Whether the late growth of resident memory is garbage was not checked.

## Uneven traffic

A 32-core virtual machine. Two samples showed 3 and 6 cores of steal time, and the `fdatasync` p50 varied from 0.15 to 1 ms.

| Options of `bin/ruthven bench` | Commit | Ack p50 / p99, ms | Baseline p99 | Cut p50 / max, ms |
| --- | --- | --- | --- | --- |
| `--duration 30s` | 0d8a209 | 4.3 / 16.3 | | 46 / 64 |
| `--duration 30s --rows 20000000 --instruments 1000000 --gateways 300` | fc2d5ee | 4.0 / 15.8 | | 151 / 173 |
| `--duration 30s --replicas 5` | 0d8a209 | 1.9 / 8.8 | | 37 / 55 |
| `--duration 10s --scenario day-replay --fills 60000000` | fc2d5ee | 1.4 / 4.5 | 3.7 | 22 / 22 |
| `--duration 10s --scenario hot-row` | 0d8a209 | 0.9 / 3.1 | 5.5 | 24 / 26 |
| `--duration 10s --scenario colliding-ids` | 0d8a209 | 1.3 / 4.9 | 6.4 | 28 / 31 |
| `--duration 10s --scenario stalled-reader` | 0d8a209 | 1.7 / 15.1 | 7.1 | 30 / 142 |
| `--duration 10s --scenario rolling-restart` | 0d8a209 | 5.6 / 25.6 | 8.0 | 63 / 570 |
| `--duration 10s --scenario new-rows` | 0d8a209 | 15.2 / 134 | 7.3 | 135 / 235 |
| `--duration 10s --scenario many-cuts` | 0d8a209 | 3.3 / 191 | 5.0 | 275 / 1,413 |

The last two are poor, although no replica had a safepoint over 9 ms during the burst of rows. Both touch much new memory.
With `-Xms3g -Xmx3g -XX:+AlwaysPreTouch` in every process, at a quieter time (baselines 1.6 and 3.2 ms), the longest gaps fell
from 137 to 15 ms and from 187 to 18 ms, and the p99 of `many-cuts` to 11.4 ms. That points to first-touch page faults, but
does not say whether the replicas' or the generator's. The slowest of 16 cuts still took 2.0 s. They exceed the 192 MiB
cache, so one may be evicted and rebuilt; this was not confirmed.

## Separate machines

3c69546, TLS, 8-core virtual machines joined by user-space tunnels: round trips of 1.6 to 4.1 ms and 47 to 220 MB/s per
stream. Sites 2 ms apart were therefore not attainable. The worst of three gateway machines is shown.

| Configuration | Ack p50, ms | Ack p99, ms | Cut p50, ms | Slowest of 20 cuts, ms |
| --- | --- | --- | --- | --- |
| 3 voters, one gateway machine | 12.5, 7.8, 8.0 | 29, 22, 21 | 151, 115, 156 | 238, 250, 307 |
| 3 voters | 11.3, 14.7, 15.1 | 51, 44, 43 | 86, 117, 130 | 100, 289, 205 |
| 5 voters | 18.4, 17.4, 17.7 | 39, 40, 38 | 104, 106, 88 | 214, 245, 184 |
| 3 sites, 2 ms requested, 4.1 measured | 16.9, 15.1, 13.5 | 32, 34, 40 | 245, 122, 97 | 364, 164, 130 |
| 3 sites, 10 ms requested, 11.1 measured | 23.7, 22.5, 22.4 | 34, 33, 33 | 165, 141, 156 | 226, 184, 179 |

| Longest acknowledgement gap at peak, ms | Leader killed | Leader paused |
| --- | --- | --- |
| 3 voters, one gateway machine | 345, 103 | 227, 244 |
| 3 voters | 108 | 255 |
| 5 voters | 112, 117 | 224, 219 |
| 3 sites, 2 ms requested | 90 | 223, 246 |
| 3 sites, 10 ms requested | 229, 214 | 421, 289 |

- Three more fault runs ended in `no_quorum` through an error in the fault script: each machine checked for leadership at
  its own time, so the successor was stopped too. After the fix every configuration ran once more, with the same seeds.
- In the gap of 345 ms, the other follower recognized the new leader only 246 ms after the election. The cause is unknown.
- The tunnel process took 83 to 90% of a core on the leader, so packet count matters. With `--send-interval 2ms` (30 s) the
  p50 / p99 of the five configurations were 5.1 / 10, 15.9 / 34, 14.3 / 30, 9.8 / 20 and 22.0 / 32 ms. Batching in
  proportion to the round trip is the next thing to try in the client.
- Ten minutes at peak: no election, p50 14.7 and p99 32 ms, slowest of 200 cuts 258 ms. Three of 21 starts without a fault
  had an extra election just after bootstrap, all on machines that ran their first replica.
- `taskset -c 30,31 bench --rate 25000 --rows 200000 --duration 2m`, while other work raised the machine's load average to 65:
  verified, but 4 elections, p99 381 ms and a gap of 727 ms. No replica's safepoint exceeded 100 ms.

The later runs, beside the Aeron peer, are in [network-pacing.md](network-pacing.md).

## Open at b47f8ca

- With 20 million rows and 300 gateways on a quiet host, the p99 is 15 ms, 8 times the main job's. The earlier ratio of 1.0 came
  from a noisy reference run. Whether the rows or the connections cause it was not profiled; 300 gateways need about one write
  per fill, twice as many as 30.
- The slowest of 20 old cuts rose from 3.7 to 5.4 s, and the median from 1.5 to 2.6 s. The suspects are the replay's smaller,
  yielding batches and the dearer update of encoded pages. The p99 of fills meanwhile fell only from 48 to 34 ms.
- `--scenario max-rate` sustained 2.0 million fills/s with a p99 of 8.7 ms, and failed at 2.25 million. A run without the pacing of
  1fe80eb was cut off by our 90 s limit, so that change's effect at high rates is unknown.
