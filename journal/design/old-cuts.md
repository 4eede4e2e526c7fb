# Rebuilding an old cut

**Problem.** Any retained cut must come back within 5 s. The slowest of 20 took 5.4 s, and the p99 of fills on the same replica
was 34 ms meanwhile. A rebuild loads a checkpoint and replays up to 8 million history records.

We suspected the small, yielding batches and the encoded pages. A wall-clock profile cleared both: yielding and waking took 5% of
the replay thread, and the shards were 80% idle. That one thread spent 550 ns per fill:

| Stage | Seconds of 4.6 |
| --- | --- |
| Loading the checkpoint | 0.5 |
| Reading 400 MB, 128 KiB at a time | 1.0 |
| Parsing | 0.6 |
| Finding account and instrument, one cache miss after the other | 1.1 |
| Computing and queueing the delta | 1.3 |

## Time

Rebuilds of 7.3 to 8.0 million commands in one process, on a busy machine. The first, which includes compilation, is apart.

| Version | First | Next four |
| --- | --- | --- |
| One thread (365864c) | 4.7 s | 4.4 to 5.0 s |
| Three threads read, parse and resolve ranges of 32,768 positions; one replays them in order | 6.1 s | 2.2 to 3.3 s |
| Ranges of blocks, 6 shards instead of 4, and reference data loaded in bulk (4db0d4c) | 3.5 s | 1.6 to 1.9 s |

Ranges of positions needed no new interface, but each began with a bisection of 17 small reads, which was 40% of the disk time.
Replaying ranges out of order was not built: deltas commute, but the statistics and a change of reference data do not.

## Fills meanwhile

`--scenario full-day --replicas 1 --fills 14000000 --duration 2s --warm-up 5s` on an idle machine, one run each. To save time, all
but the first run were patched to take 40 cuts and fetch 14.

| Version | Old cut, median and slowest | p99 and maximum of fills |
| --- | --- | --- |
| 4db0d4c | 1.04 and 1.28 s | 45 and 133 ms |
| The position table is reused for the next rebuild (e0436ca) | 0.90 and 1.14 s | 9 and 58 ms |
| Ranges of 512 KiB instead of 2 MiB, with bounded buffers | 0.91 and 1.68 s | 33 and 88 ms |

So the faster rebuild first made the fills slower. The long stalls were no safepoints. G1 writes the header of a large array under
the heap lock, the first touch of that page takes up to 10 ms on these virtual machines, and six shards queued there ahead of the
sequencer. Reuse leaves that cost to the first rebuild only. The heap headroom of [large-books.md](large-books.md) addresses it there:
with both (91a86fc), the p99 of most 100 ms intervals was 1.2 to 2.6 ms, and one stall of 48 ms remained.

The smaller ranges fixed a mistake. Each buffer grew to the largest marks that it had ever held, and a collection copied it.
