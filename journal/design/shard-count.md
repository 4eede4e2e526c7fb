# Position shards

Shards are keyed by account, so a whole-account read touches one queue and the renderer merges runs of rows instead of
single rows. The risk is a hot account, which lands on one shard.

`benchmarks/cuts/RenderBenchmark.java`, 2 million rows, quiet 32-vCPU machine. Million deltas/s, range of 3 passes in one
process; the two versions ran on separate occasions, not alternately.

| Shards | Zipf, single lookups | Zipf, grouped lookups | 80% on one account, grouped | Render on 8 threads, median ms |
| --- | --- | --- | --- | --- |
| 1 | 3.1 to 3.4 | 4.1 to 4.6 | 12.2 to 12.9 | 9.7 |
| 2 | 6.2 to 6.7 | 7.9 to 9.0 | 11.7 to 12.9 | 11.1 |
| 4 | 11.7 to 13.5 | 15.3 to 18.5 | 13.7 to 14.5 | 11.6 |
| 8 | 17.5 to 19.1 | 28.5 to 30.1 | 12.7 to 13.9 | 12.3 |

The hot account is not the problem that it seemed: its rows stay in cache, so one shard takes 12 million/s. Cold rows
are the slow case, a chain of dependent cache misses each. Running each lookup step for 32 deltas at a time overlaps
them and gained about a third, less than hoped.

The default is one shard per 4 cores, at most 4. That is twice the target of 8 million fills/s, and more shards slow the
renderer's merge.

Waking a worker for every commit would put a system call on the acknowledgement path. A worker is woken once per 1,024
deltas, or at once for a read or a snapshot.
