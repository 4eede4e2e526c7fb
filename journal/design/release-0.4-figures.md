# The figures of release 0.4

Every run behind the one-machine figures of [performance.md](../../docs/performance.md), beside earlier versions and the peers. Each section ran alternately on one
virtual machine of 32 cores (AMD EPYC, 128 GB, ext4), with default settings and a new seed per run; sections had different machines. Times are ms. "Steal" is the
CPU-seconds that the host took during a whole run. Every completed run was verified, sustained 250,000 fills/s and had no election.

## The main job beside 0.3.0

`ruthven bench` for 60 s, with `--cut-interval 0` as the control. "This" is commit 9f48d73a, and 0.3.0 is 4d49d120.

| System | Round | Ack p50 | p99 | p99.9 | Max | Cut: median | Slowest | p99 after a request | Leader's cores | Idle | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| This | 1 | 0.83 | 1.66 | 3.6 | 12.0 | 18.3 | 30.6 | 1.70 | 4.59 | 0.16 | 5 |
| This | 2 | 0.70 | 1.34 | 2.7 | 10.1 | 17.5 | 26.0 | 1.38 | 4.57 | 0.05 | 0 |
| This | 3 | 0.64 | 1.29 | 3.6 | 15.2 | 18.2 | 28.0 | 1.28 | 4.61 | 0.05 | 0 |
| 0.3.0 | 1 | 0.82 | 1.57 | 3.2 | 10.4 | 20.5 | 24.5 | 1.61 | 4.56 | 0.05 | 8 |
| 0.3.0 | 2 | 0.67 | 1.31 | 2.4 | 8.9 | 16.9 | 26.3 | 1.30 | 4.55 | 0.04 | 1 |
| 0.3.0 | 3 | 0.66 | 1.32 | 2.6 | 9.9 | 17.4 | 26.1 | 1.33 | 4.56 | 0.05 | 0 |
| This, no cuts | 1 | 0.75 | 1.47 | 3.9 | 24.2 | | | | 4.59 | 0.05 | 4 |
| This, no cuts | 2 | 0.72 | 1.43 | 4.0 | 31.7 | | | | 4.57 | 0.06 | 0 |
| This, no cuts | 3 | 0.64 | 1.30 | 3.2 | 15.4 | | | | 4.57 | 0.05 | 0 |

The medians of p50, p99 and both cut times are within 1.1 times those of 0.3.0. The p99.9 and the maximum are higher in every round, and higher still without cuts; the cause is not known.

One run each on that machine, with `--shards 6 --workers 4` and 10 rows per account, gave further points of the chart. No snapshot fell back to a download.

| Rows | Cuts apart | Delivery | Cut: median / slowest | Snapshot | Ack p50 / p99 / p99.9 | p99 after a request | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 20 million | 1 s | Download | 96 / 148 | | 0.92 / 4.5 / 9.1 | 4.4 | 3 |
| 20 million | 1 s | Live books | 88 / 128 | 32 / 72 | 0.84 / 3.6 / 17 | 3.7 | 1 |
| 100 million | 3 s | Live books | 298 / 402 | 34 / 56 | 0.79 / 3.1 / 8.2 | 4.4 | 0 |

A snapshot's time does not grow with the rows. On shard servers it is five times the unsharded one, with the books' own renders on the same cores.

## 100 million rows, beside the sharded baseline and Flink

`benchmarks/sharding/measure.py --shards 6 --workers 4 --rows 100000000 --accounts 10000000`: 20 downloads, 3 s apart. "This" is commit d97dabb6, and
[the baseline](sharded-baseline.md) 16fcbce5.

| System | Round | Cut: median | Slowest | Ack p50 | p99 | p99.9 | Max | p99 after a request | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| This | 1 | 384 | 426 | 1.12 | 19.6 | 119 | 169 | 68 | 14.8 |
| This | 2 | 361 | 758 | 1.02 | 10.7 | 46 | 119 | 20 | 5.7 |
| This | 3 | 355 | 407 | 1.02 | 9.7 | 20 | 36 | 13 | 9.0 |
| This | 4 | 333 | 534 | 0.85 | 4.9 | 12 | 23 | 7.6 | 0.9 |
| Baseline | 1 | 400 | 1,067 | 0.85 | 6.9 | 14 | 24 | 9.1 | 7.8 |
| Baseline | 2 | Did not start | | | | | | | |
| Baseline | 3 | 376 | 533 | 0.78 | 5.2 | 15 | 28 | 10.0 | 4.1 |
| Baseline | 4 | 368 | 1,094 | 0.78 | 3.8 | 9.4 | 23 | 6.3 | 19.3 |

The baseline's second run met its race between the shard servers and the genesis, [since fixed](../bugs/slice-map-before-genesis.md). Round 4 replaces it, on another machine and with commit 9f48d73a.

| Flink 2.3.0, JDK 17 | Parallelism | Dump: median | Slowest of 20 | Checkpoint: median | Apply p50 | p99 | p99 after a trigger | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Round 1 | 32 | 284 | 307 | 730 | 0.85 | 8.9 | 11.2 | 0.7 |
| Round 2 | 16 | 284 | 308 | 1,159 | 0.77 | 6.9 | 12.2 | 1.4 |
| Round 3 | 32 | 280 | 304 | 1,178 | 0.86 | 8.9 | 11.4 | 0.6 |

Flink's dumps were 2 s apart, and its third round took the better parallelism of the first two. The end points differ; [benchmarks.md](../../docs/benchmarks.md#the-kafka-and-flink-peers) lists how.

| Phase; half / last, median of 20 cuts | This: 1 | 2 | 3 | Baseline: 1 | 3 |
| --- | --- | --- | --- | --- | --- |
| Marker received | 5 / 6 | 6 / 8 | 5 / 9 | 4 / 6 | 4 / 7 |
| Earlier changes applied | 16 / 21 | 15 / 20 | 16 / 21 | 10 / 15 | 8 / 12 |
| Rendered, all three copies | 331 / 415 | 326 / 399 | 322 / 399 | 357 / 448 | 332 / 422 |
| Reports logged | 333 / 420 | 328 / 401 | 328 / 402 | 360 / 450 | 336 / 424 |
| Workers have verified | 371 / 374 | 352 / 356 | 350 / 352 | 388 / 390 | 370 / 372 |
| Cores during a cut: shard servers; voters; generator and workers; idle | 15.0; 6.7; 6.6; 2.8 | 15.5; 7.0; 6.6; 2.4 | 15.3; 6.6; 6.9; 2.5 | 15.2; 7.7; 6.0; 2.8 | 14.8; 7.9; 6.6; 2.4 |

- **Cuts gained little since the baseline**, 4 to 10% at the median. Its slow first cuts (1,064, 970 and 526) are gone. The machine is still full, and half of it renders three copies.
- **Acknowledgements are slower than the baseline's in every pair**: by 0.06 to 0.27 ms at the median, and 1.3 to 2.8 times at p99. The gap is least in the one run
  without steal. The cause is not known, and no control without cuts ran at this size.
- Flink sends one copy without a hash, and is 1.3 times as fast. The target was to equal it.

## 2 million rows, beside a29d61d, Aeron and Kafka

Commit 35b22126. To fit seven configurations into one alternation, each measured 30 s, with 20 cuts 1.5 s apart.

| System | Round | Ack p50 | p99 | p99.9 | Max | Cut: median | Slowest | p99 after a request | Leader's cores | Idle | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| This | 1 | 0.77 | 1.55 | 2.5 | 8.4 | 19.3 | 29.7 | 1.58 | 4.58 | 0.07 | 4 |
| This | 2 | 0.82 | 1.62 | 4.5 | 18.3 | 19.8 | 29.3 | 1.59 | 4.60 | 0.08 | 3 |
| This | 3 | 0.86 | 1.65 | 2.8 | 10.3 | 18.8 | 30.9 | 1.66 | 4.60 | 0.07 | 4 |
| a29d61d | 1 | 1.02 | 12.7 | 34.0 | 46.6 | 29.1 | 49.2 | 15.6 | 3.24 | 0.05 | 0 |
| a29d61d | 2 | 0.98 | 5.02 | 10.6 | 24.1 | 29.5 | 32.4 | 5.82 | 3.22 | 0.04 | 0 |
| a29d61d | 3 | 1.05 | 6.08 | 12.0 | 31.9 | 30.6 | 37.0 | 6.34 | 3.33 | 0.04 | 0 |
| Aeron | 1 | 1.15 | 3.49 | 7.4 | 12.2 | 45.0 | 69.1 | 4.13 | 5.17 | 5.09 | 1 |
| Aeron | 2 | 1.16 | 3.46 | 6.8 | 10.6 | 40.5 | 58.7 | 4.00 | 5.19 | 5.09 | 6 |
| Aeron | 3 | 1.12 | 2.78 | 7.2 | 14.3 | 42.1 | 76.6 | 3.58 | 5.16 | 5.09 | 1 |
| Kafka without `fsync` | 1 | 3.47 | 10.2 | 16.6 | 34.3 | 22.3 | 27.1 | | 2.78 | | 0 |
| Kafka without `fsync` | 2 | 2.64 | 8.19 | 14.4 | 21.0 | 20.3 | 27.9 | | 3.20 | | 0 |
| Kafka without `fsync` | 3 | 2.67 | 7.67 | 14.2 | 24.0 | 21.9 | 28.8 | | 3.25 | | 0 |
| Kafka with `fsync` | 1 | 53.2 | 106 | 147 | 196 | 69.7 | 104 | | 0.79 | | 0 |
| Kafka with `fsync` | 2 | 45.9 | 88.6 | 110 | 146 | 53.5 | 72.9 | | 0.79 | | 0 |
| Kafka with `fsync` | 3 | 45.9 | 94.4 | 127 | 179 | 58.2 | 78.1 | | 0.73 | | 0 |

On another machine, with cuts 3 s apart, Kafka's cut without `fsync` had taken 12.5 to 13.6 at the median and 17 to 22 at worst (an earlier measurement). That would equal our
live book's, so the lead over that peer is not robust.

The Kafka peer got a timer for this comparison: from the marker's `send` until its consumer has applied every earlier fill. Our live books ran by
`benchmarks/cuts/live-books snapshot live-book-2`, 1 s apart after 20 unmeasured requests.

| Median / slowest of 20 | Round 1 | 2 | 3 |
| --- | --- | --- | --- |
| Kafka's marker without `fsync` | 2.6 / 3.7 | 2.2 / 5.1 | 2.3 / 3.5 |
| Kafka's marker with `fsync` | 44 / 77 | 29 / 50 | 34 / 53 |
| Snapshot | 6.1 / 8.3 | 6.0 / 14.3 | 5.7 / 11.5 |
| Cut of the live book | 15.8 / 18.9 | 15.6 / 19.6 | 15.9 / 18.9 |
| Ack p50 / p99 / p99.9 of that run; steal | 0.92 / 4.0 / 12.7; 5 | 0.81 / 3.5 / 9.7; 1 | 0.82 / 2.8 / 8.3; 2 |
| Snapshot, with early compilation | 4.3 / 10.6 | 4.4 / 14.3 | 4.6 / 10.7 |
| Ack p50 / p99 / p99.9 of that run; steal | 0.88 / 3.4 / 6.9; 0 | 0.91 / 6.1 / 14.3; 15 | 0.84 / 3.5 / 7.6; 0 |

### Early compilation does not shorten the slowest snapshot

[Snapshots](snapshots.md) had found that code which runs once per cut is interpreted for 200 cuts. A warm-up would have to simulate a request on every process and path. The
JVM can do the same for all of them: with `-XX:Tier3InvocationThreshold=8 -XX:Tier3MinInvocationThreshold=4 -XX:Tier0InvokeNotifyFreqLog=2` on the replicas and the consumer, it compiles a method after 8 calls.

**The median fell from 6.0 to 4.4 ms, and the slowest of 20 stayed at 11.** So interpretation costs 1.6 ms and is not the tail. Even the median then misses the 4 ms set for the slowest.
The options are not adopted: the target's figure does not gain, the consumer's JVM is the user's, and their cost at a restart was not measured.

What stands in the way is the commit's own tail. In these runs 1% of the fills took over 2.8 to 6.1 ms. A snapshot needs that commit and then, in series, a follower's apply, its row threads, its feed and the
book. Kafka's marker is faster because it waits for no disk and verifies nothing; with `fsync` it takes four to five times as long as a snapshot.

These runs have no warm-up of fills, and compile the timing program beside the load, so their ack p99 is about twice the main job's. A longer-running cluster may do better: the one run after 800 snapshots had a slowest of 5.4.
No second design was tried here for the live book's cut, which waits 9 of its 16 ms for the followers' render, or for the [risk report](risk-by-slice.md#the-main-jobs-size).
