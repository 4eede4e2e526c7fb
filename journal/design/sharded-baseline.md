# The sharded baseline: where the time goes at 100 million rows

The sharded baseline is commit 16fcbce5: the first at which `bench --shards 6 --workers 4 --rows 100000000 --accounts 10000000` passed.
Nothing was tuned for it. `benchmarks/sharding/measure.py` takes the same options and prints the figures below. Times are ms.

## One machine

32 cores (AMD EPYC), 128 GB, default settings, no TLS. Three runs, each verified: every acknowledgement, and every row of 20 cuts at
250,000 fills/s, with no election. A whole run takes 200 to 230 s, most of it the load by fills.

| Run | Cut: median; slowest | Ack p50 / p99 | Ack p99 in the second after a request | Cores stolen by the host |
| --- | --- | --- | --- | --- |
| 1 | 479; 1,481 | 1.2 / 23 | 41 | 1.0 |
| 2 | 400; 634 | 0.9 / 9.6 | 51 | 0.1 |
| 3 | 429; 648 | 1.0 / 13 | 24 | 0.1 |

**The limit is about 110 ms** (computed). Three copies of 100 million rows at 6.9 ns each, a memory copy and SHA-256, are 2.1 core-seconds.
The workers' SHA-256 of 0.93 GB adds 0.6, and loopback TCP at 1.5 GB/s about 0.6. All of it divides by 32 cores. The median is 3.6 to 4.4
times that. Release 0.3.0 took 2.1 s on separate machines (an earlier measurement).

Run 3, from the request; the median of 20 cuts. With 6 servers and 4 workers, 90% is the last one.

| Phase | Half | 90% and last | Last, in the slowest cut | Where the time went |
| --- | --- | --- | --- | --- |
| Marker received | 5 | 7 | 14 | Commit, and the feed |
| Earlier changes applied | 11 | 15 | 23 | Row threads |
| Rendered | 380 | 491 | 787 | Computing, or waiting for a core |
| Reports logged | 383 | 494 | 789 | One more commit: 3 ms |
| Workers have verified | 419 | 420 | 646 | Waiting for the second copy of the last slice; the download overlaps the render |

| Cores during a cut | Six shard servers | Three voters | Generator and workers | Idle | Of all these, in the kernel |
| --- | --- | --- | --- | --- | --- |
| Run 3 | 15.6 | 7.3 | 6.5 | 2.2 | 7.1 |

- **The machine is busy; nothing waits for coordination or a disk.** The last servers are last because they got fewer cores, and nobody
  waits for them: a third copy only confirms. Shard servers use 6.6 core-seconds per cut where the limit is 2.4 with their half of TCP.
- **Fills are disturbed, so this cut time does not yet count.** The p99 after a request is 24 to 51 ms, against 1.5 to 3 at the main job's size.
  The render threads already run at low priority. No control run without cuts was made at this size.
- The first three cuts of each run are slow (471 to 1,478). I suspect page faults while the kept cuts grow to their limit; not profiled.
- A voter is resident with 4.0 to 4.4 GB (accounts, the ID index and caches), and a shard server with about 7 GB.

### With one page pool per row thread, and slabs reserved between cuts

Commit 48c17c99, three verified runs, not alternating with the baseline. Cut median 393, 373 and 356; slowest 521, 514 and 445. Ack p50 1.2, 1.1 and 1.2; p99 12, 7.3 and
**79**. That last p99 arose outside the second after a request (15 there), and I do not know its cause. Phases of run 3, half / last: marker 5 / 8, applied 14 / 18, rendered
325 / 414, verified 348 / 351. Shard servers used 14.8 cores and 6.1 GB each, and 2.4 cores were idle.

## Separate machines

**The question.** On one machine ten JVMs compete for 32 cores during a cut, so a run there cannot tell whether fills are disturbed by the
design or by the sharing, nor what limits a cut once each server has its own cores and link. The smallest cluster that answers both has one
machine for each role: 3 voters, 6 shard servers and 4 generators with one worker each.

Commit afa54fd6, TLS, 13 virtual machines of 8 cores whose network is a tunnel. One run, verified by all four generators. Hosts stole up to 4.5
cores of a machine, so read it as a run with slow machines.

| Phase; median of the 19 cuts that all four measured | Half | 90% and last | Last, in the slowest cut |
| --- | --- | --- | --- |
| Marker received | 11 | 16 | 13 |
| Earlier changes applied | 18 | 34 | 23 |
| Rendered | 167 | 491 | 2,079 |
| Reports logged | 176 | 516 | 2,112 |
| Workers have verified | 916 | 1,710 | 1,940 |

**The limit is 750 to 1,010 ms:** the slowest of the four machines, receiving 252 MB over twelve raw TCP streams from the same six servers, in eight
rounds a few minutes earlier. The cut takes about twice that; the target is 1.5 times.

| Machine | Cores stolen | Busy | Idle | Median time | Ack p50 / p99 | p99 after a request |
| --- | --- | --- | --- | --- | --- | --- |
| Worker 2 | 0.1 | 2.6 | 5.3 | 492 | 7.9 / 38 | 36 |
| Worker 4 | 1.3 | 2.9 | 3.8 | 916 | 11 / 50 | 60 |
| Worker 1 | 3.9 | 2.4 | 1.7 | 1,531 | 26 / 111 | 136 |
| Worker 3 | 4.5 | 2.2 | 1.4 | 1,701 | 33 / 129 | 132 |
| Four shard servers | 0.2 to 1.3 | 1.4 to 1.8 | 4.9 to 6.4 | Rendered in 107 to 194 | | |
| Two shard servers | 3.4, 4.5 | 2.1, 1.3 | 2.5, 2.2 | Rendered in 352, 478 | | |

- **Here it is the tail, and the tail is the receivers.** A worker's time follows its stolen cores. The undisturbed one needs 492 ms, as its raw
  streams did (470 to 643). Slow shard servers cost little: the download moved work away from them (58 MB/s each, against 102 to 116).
- A slow worker's slices cannot move, because each has a fixed range. A grid with more tasks than machines would spread them.
- With their own cores, cuts barely disturb fills: the p99 after a request is 0.95 to 1.2 times that of the whole run. That is weak evidence, because cuts
  filled over half of the run and the p99 is high throughout.

## What failed, and wrong guesses

- The first attempt on separate machines started the shard servers before `bootstrap`, as the guide does. Five of six read the slice map between the election and the
  first genesis, found no slice and exited. A rehearsal on loopback had won that race. A replica now answers `unavailable` until the genesis.
- I expected the second commit and the feed to show. Together they are 10 ms of 420.
- A voter's disk held 14 GB after 130 million fills. Loading 500 million rows by fills would not fit on 24 GB, so the full size needs the bulk load.

## What to try next, by expected gain

1. Render a slice's third copy only when it is needed or the machine is idle: up to a third of the render on one machine.
2. Profile the shard servers' other 4 core-seconds per cut. The render alone measures 10 ns per row, which is 3 of the 6.6.
3. Touch the memory of kept cuts at start-up, if it is the cause of the slow first cuts.

## The main job's size, unsharded

Commit 8b586290 alternating with 4d49d120, 40 s each, all verified. The host was noisy, and latency follows the time that the virtual CPUs waited for it.

| | 0.3.0 | This | 0.3.0 | This | 0.3.0 | This |
| --- | --- | --- | --- | --- | --- | --- |
| Waiting for the host, CPU-seconds | 80 | 35 | 26 | 23 | 2 | 79 |
| Ack p50 / p99 | 1.21 / 4.0 | 1.11 / 3.2 | 1.04 / 2.8 | 0.84 / 2.5 | 0.76 / 1.5 | 1.74 / 10.4 |
| Cut: median; slowest | 28; 43 | 23; 38 | 21; 33 | 20; 30 | 19; 25 | 40; 58 |

The one pair with equal noise shows no loss. These runs cannot establish the limit of 1.1 times.
