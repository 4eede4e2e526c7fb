# Copies of recent fills

## Problem

In the bursty variant a second gateway repeats half of the fills within 3 ms, and the peak is 3.75 million submissions/s. The
p99 was 34 ms. A JFR profile of the sequencer showed three costs:

- 17% for copies at admission: several index probes, a scan of a history block, and a probe for amendments.
- 24% for copies whose original was still in flight. They enter the log, and every replica decoded both fills.
- A tree node for each command that the leader answers without logging, in the client's record. That took 2% here, and
  12% of the samples at 2.5 million steady fills/s.

## Options

A prototype let session threads share a table of recent fills, so that a copy never reaches the sequencer. It reached 6 ms,
but ignored authorization, rejected originals, each client's order and leader changes. It was not rebuilt.

`RecentFills` is a cache on the sequencer instead. It holds only applied fills, an amendment evicts its fill, and a miss takes
the general path. So it needs no protocol between threads and changes no result. It is filled only while copies arrive.
`SkippedRanges` replaces the tree nodes by a sorted array.

The first version copied the command's bytes into the history record. The property test found that a group of one
fill then differs from the general path, which records the member. Replicas with different caches would have diverged.

Runs of 10 to 30 s, on the machine of [threading modes](threading-modes.md). Each value is one run.

| Step | p99, ms | Steal, s |
| --- | --- | --- |
| 0.1.0 | 21.8 | Not recorded |
| Before these changes | 33.5 | 1.5 |
| + `polling` mode | 25.3 | 0.4 |
| + `RecentFills`, and duplicates without result objects | 12.6 | 1.4 |
| + `SkippedRanges` | 9.5, 14.2, 13.8, 21.4, 12.8, 13.4 | 0.3, 6.2, 0.4, 0.6, 2.1, 2.1 |

The last step's gain is within the noise, although client records fell to 1% of a `perf` profile. The run of 21.4 ms is
unexplained: the same build and seed later gave 13.4. The target of twice the steady p99, about 3 ms, is missed.

These gained nothing against 13.8 ms with the same seed, and were dropped:

| Change | p99, ms | Steal, s |
| --- | --- | --- |
| Frames at least 300 µs apart while 24 commands are pending | 15.9 | 1.0 |
| ... and entries 250 µs apart | 18.2 | 4.6 |
| ... and a memtable of 8 MB, and a prefetch of the shard queues | 16.5 | 7.5 |
| Client pacing limited to 300 µs instead of 2 ms | 15.4 | 2.4 |
| 5 session threads and 8 generator loops | 15.4 | 2.8 |

## What remains

The sequencer is still the limit. In 7 s it was busy for 1.2 s, and no session thread for more than 0.55 s. Its profile is
flat: apply 33%, admission 28%, writes to peers 13%, tasks from other threads 11%. The longest bursts drain in about 27 ms,
which implies 1.6 million submissions/s, less than half of the peak. Local changes will not close that gap; the memtable and
the copies would have to leave the sequencer. Old retries still cost it a lookup and often a reader's wake-up.

**Highest rate.** It has not changed. Saturation was at 2.83 million fills/s for 0.1.0, 2.78 and 2.65 before these changes,
and 2.38 after them with 6 s of steal. A later pair with 12 and 20 s of steal gave 2.10 for 0.1.0 and 2.28. History writes of
512 KiB under backlog gave 2.77, and 2.53 with the prefetch of the shard queues. That is within the noise, so neither was
kept. At 2.5 million/s the sequencer spends 15% on memtable misses and 12% on writes to peers.

**Allocation.** With bursts, the sequencer and the session threads now allocate 110 MB/s. The first profile showed 460, of which
160 were arrays of per-command details, but it overstates the total by including each thread's allocation before the
recording. What is left: 20 MB/s of frame copies, 15 of entry payloads, and over a dozen small objects per frame.

**Pauses.** They have not changed. Under steady load the leader pauses for 3.5 ms every 3.4 s. Copying objects takes only
0.5 ms of that, so less garbage would make pauses rarer, but not shorter than 1 ms. The followers paused for 17 ms and then 7 ms,
about 19 s apart. The generator pauses too: for 4 ms every 5 s, and once for 18 ms early in the run that logged it, which is probably
the 20 ms maximum of most short runs.
