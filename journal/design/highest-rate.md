# Spans of fills, and the disk as the limit

**Problem.** After [apply-pipeline](apply-pipeline.md), both kinds of ID sustained about 2 million fills/s at a p99 under 10 ms.
The targets are 2.5 million with UUIDs and 8 million with counters. All runs below had three replicas and the generator on one
32-core virtual machine, one run each. Its host stole up to 2 cores at times, so differences below 10% mean little.

The equal results suggested a common cause outside the sequencer. That guess was wrong at first: at fixed rates, 365864c saturated
at 2.39 million with UUIDs and about 2.96 million with counters, and the leader's sequencer was the only busy thread. Collections
paused for 3 to 6 ms every 2 s.

## The sequencer

Nanoseconds per fill for apply alone, from async-profiler at saturation. It often attributes an inlined loop to a neighboring
method, so only the totals are reliable.

| Design | Counter | UUID | Saturation under the profiler, million/s |
| --- | --- | --- | --- |
| Each fill passes through every step | 190 | 270 | 2.70; 1.84 |
| A span of ordinary fills passes through one short loop per step | 177 | 227 | 2.82; 2.13 |
| The parsing threads also compute amounts and history records | 123 | 150 | 2.92; 2.49, with 1 to 2 cores stolen |

We expected the loops alone to reach 70 ns. But this processor needed 25 ns for the arithmetic of a fill even on cached data, so
the work had to leave the thread. The earlier entry rejected that because each new account would void the work in flight. That
was a mistake: the units of an instrument with rows can never change, so its effects need no version. The sequencer copies a
block's records at once and fills in their headers and timestamps. It still computes the effects of runs below 8 fills.
A run of one fill pays for the loops: `benchmarks/apply` with such runs, on a busy machine, went from about 520 to 610 ns. That is 2% of a
core at 250,000 fills/s.

| Other option | Result |
| --- | --- |
| Session threads also probe the active memtable, and admission skips it | Built as a throwaway patch: 2.42 against 2.49 million/s. It would also let some retries reach the log |
| A pipeline interval of 800 us, for fewer entries and syncs | At 2.3 million/s, p50 rose from 2.8 to 4.4 ms and p99 from 12.5 to 16.2 |
| A thread that owns the newest keys and the history | Not built. Admission needs the same keys, and history was down to 30 ns |
| A thread for the peers' sockets | Not built. It would save 8% of the sequencer and add a hand-off at low rates |

The next changes were measured only together. They took p99 from 12.5 ms at 2.3 million/s to 10.6 ms at 2.5 million, in a run with a
longer warm-up. The shares are those of the sequencer's profile before.

| Finding | Change |
| --- | --- |
| 5 to 6% waited for the bounds of instruments | A shared allowance; see [overflow-bounds](overflow-bounds.md) |
| 2 to 4% ran a guest session loop, and the third loop ran part of the time on the second's thread | A loop with more than 20 MB/s of input keeps its thread |
| A poll admitted 64 KiB and applied 32, so after a pause new commands delayed old ones | The leader applies up to 128 KiB |
| When a memtable froze, the runs in flight probed the whole index: 3 to 5% at saturation | They probe two memtables |
| 1 to 1.6% copied each Raft frame behind its type byte | The frame has a free byte in front |

## The disk

A fill with a UUID costs each replica about 110 bytes of writes, and one with a counter about 85: log, history, index and
checkpoints. Nearly every retry, 1% of the fills, is a random read. A small C program imitated that mix for 2 s at a time, with
three log writers that sync, three background writers and 16 readers, all with direct I/O.

| Log and background MB/s per replica | Step, KiB | Reads/s offered; done | Sync p50 / p99 / max, ms | Stands for |
| --- | --- | --- | --- | --- |
| 105, 155 | 128 | none | 0.35 / 0.76 / 2.0 | |
| 105, 155 | 128 | 20,000; all | 0.59 / 1.34 / 3.6 | 2.4 million UUIDs |
| 105, 155 | 512 | 20,000; all | 0.40 / 1.95 / 3.3 | |
| 105, 155 | 1,024 | 20,000; all | 0.33 / 2.77 / 6.1 | |
| 105, 260 | 128 | 20,000; all | 0.84 / 1.78 / 6.2 | The same while the log grows |
| 170, 250 | 512 | 55,000; 34,000 | 1.71 / 3.90 / 10.1 | 5 to 5.5 million counters |
| 225, 330 | 1,024 | 75,000; 27,500 | 2.31 / 3.91 / 5.9 | 6.5 to 7.5 million counters |

So one disk under three replicas saturates between 4 and 5 million fills/s. Eight million would need 2 GB/s and 75,000 reads a
second. Larger background steps only lengthen the tail. A fill waits for a read of its connection, for the sync in progress and for its
own, so a sync p99 above about 3 ms fails the target. Aeron Cluster writes a fill once and reads nothing for a retry.

During the first 40 million fills the log grows to its steady size, and zero-filling doubles its writes. At 2.5 million/s the leader's
own p99 was 9 to 44 ms in the seconds before that point and 4 to 8 ms after it.

Three last changes were also measured only together. The history writer's pauses thin out gradually instead of ending at a backlog of
32 MB, a session loop with heavy input polls instead of being woken 3,200 times a second, and there are 24 disk readers instead of 16.
No run shows a gain from them that exceeds the noise.

## Result

`bench --scenario max-rate --rate 1000000 --duration 10s`, with the changes through c007d4b:

| Million UUID fills/s | 1.0 | 2.0 | 2.5 | 3.0 | 4.0 offered |
| --- | --- | --- | --- | --- | --- |
| p99, ms | 4.0 | 5.3 | 9.7 | 22 | 3.68 million done |

That meets the target without slack. Counters at fixed rates had a p99 of 10.6 ms at 3.2 million/s and 24.6 ms at 3.8 million, where
the disk wrote 1.02 GB/s and served 34,000 reads a second. Their target is missed. `load fills` reached 1.39 million rows/s.

The result depends on a quiet host. Ten minutes later the host stole 1.25 cores, and the idle disk's sync p99 was 1.0 to 1.5 ms instead of
0.55. The same replica code then delivered 2.28 of 2.5 million UUID fills/s and sustained only 1.6 million with counters. Those two runs
also tried a client that paces frames to at most 64 commands, so they say nothing about that idea, and it was not kept.

To exclude a regression, the finished code then alternated with 365864c on a fresh machine. It sustained 2.5, 2.5 and 2.0 million UUID
fills/s against 1.5, 1.5 and 2.0. A full disk ended four of the six searches before their last bisections. One more search on the first
machine gave 1.75 million with UUIDs and 2.25 million with counters.
