# The figures of release 0.4

Every run behind the one-machine figures of [performance.md](../../docs/performance.md), beside earlier versions and the peers. Each section ran alternately on one
virtual machine of 32 cores (AMD EPYC, 128 GB, ext4), with default settings and a new seed per run; sections had different machines. Times are ms. "Steal" is the
CPU-seconds that the host took during a whole run. Every completed run was verified, sustained 250,000 fills/s and had no election.

## 100 million rows, beside the sharded baseline and Flink

`benchmarks/sharding/measure.py --shards 6 --workers 4 --rows 100000000 --accounts 10000000`: 20 downloads, 3 s apart. "This" is commit d97dabb6, and
[the baseline](sharded-baseline.md) 16fcbce5.

| System | Round | Cut: median | Slowest | Ack p50 | p99 | p99.9 | Max | p99 after a request | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| This | 1 | 384 | 426 | 1.12 | 19.6 | 119 | 169 | 68 | 14.8 |
| This | 2 | 361 | 758 | 1.02 | 10.7 | 46 | 119 | 20 | 5.7 |
| This | 3 | 355 | 407 | 1.02 | 9.7 | 20 | 36 | 13 | 9.0 |
| Baseline | 1 | 400 | 1,067 | 0.85 | 6.9 | 14 | 24 | 9.1 | 7.8 |
| Baseline | 2 | Did not start | | | | | | | |
| Baseline | 3 | 376 | 533 | 0.78 | 5.2 | 15 | 28 | 10.0 | 4.1 |

The baseline's second run met its race between the shard servers and the genesis, [since fixed](../bugs/slice-map-before-genesis.md).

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

- **Cuts gained little since the baseline**, about 7% at the median. Its slow first cuts (1,064, 970 and 526) are gone. The machine is still full, and half of it renders three copies.
- **Acknowledgements are slower than the baseline's in every run**: 0.2 ms at the median, and 1.4 to 3.8 times at p99. The cause is not known.
- Flink sends one copy without a hash, and is 1.3 times as fast. The target was to equal it.
