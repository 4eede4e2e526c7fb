# The highest rate of release 0.2.0

This continues [highest-rate](highest-rate.md). The target was 1.6 times the rate of 0.1.0. **It is missed: the gain is 10 to 25% over
a whole run, and about 35% in the best seconds with five session threads.**

Unless stated, figures are single closed-loop runs of 40 million UUID fills with `benchmarks/saturation`, with three replicas and the
generator on one 32-core virtual machine. Machines differed, so compare only within a row.

## Result

| Million fills/s over the whole run, alternating, on tmpfs | 0.1.0 | 0.2.0 |
| --- | --- | --- |
| Rate, and cores stolen by the host | 1.93 (2.2), 2.33 (0.5), 2.48 (0.3) | 2.42 (4.4), 2.57 (3.9), 2.89 (0.3) |

That build still limited inlining everywhere, which [slowed bursts](two-cores.md) and was withdrawn. The rate with a p99 under 10 ms was not
searched here.

## Changes

| Comparison | Million fills/s in the steady seconds |
| --- | --- |
| Default; log writers not pinned; the same with G1 | 3.3; 3.5; 3.7 |
| Five session threads while the sequencer still wrote to its peers; without zero-filling; with a history cache so large that nothing is read | 3.3; 3.4; 3.4 |
| 0.1.0; with peer writes on other threads and the resolver's fix; also five session threads | About 2.8; 3.55; 3.85 |

The first two rows shared a machine, and in the second only the run without zero-filling pinned its log writers. Neither zero-filling nor the
reads of retries were the limit, so both stay.

| Change | Gain alone |
| --- | --- |
| Session and reader threads [answer retries](fill-preparation.md), and admission does not repeat their probe | Not timed alone. With the next row, the leader's shards were a quarter busier than those of 0.1.0 |
| History writes of 512 KiB once 16 MB wait | 6,000 instead of 10,300 disk writes/s. The history writer never paused apply |
| A collision in the resolver's table is checked before it ends a span. Almost 1% of new fills had been applied singly | About 5% of the sequencer's samples before; not timed alone |
| A shard remembers the slot of each busy row | 380, 347, 431 ns per row change became 282, 283, 337, interleaved in one process |
| Splitting the shard's search into a loop of loads and one of comparisons | 2 to 6%; dropped |
| Prefetching the shard queues; queues of 8,192; a memtable of 8 MB | None in `benchmarks/apply`; dropped |
| Shard batches of 8,192 | About 7% of apply, but eight times the work for a read to wait for; dropped |

## Wrong guesses

- A profile gave 7% to the cache of copies, so we made it harder to activate. The samples belonged to the inlined loop before it, which fills the
  shard queues. Reverted.
- On two of the machines a run was *slower* than 0.1.0. On one of them a count per second showed 3.7 million/s for 26 million fills and then 1.3, in
  every run, with no stall in a replica. The same code showed no such step on another machine. Each run had by then written about 10 GB, and all
  averaged 450 MB/s, so the host probably limits sustained writes; 0.1.0 ran first both times. We did not confirm that by reversing the order.

## What limits it now

At 3.7 million fills/s the leader's sequencer takes about 245 ns per fill.

| Share | Work |
| --- | --- |
| 26% | The active memtable: its cache miss, probe and insert |
| 10% | Shard queues |
| 9% | Waking the log writer, socket writers, shards and session loops |
| 8% | Copying the entry, and again for each peer |
| 7% | Fetching prepared batches from other cores |
| 5% | History blocks |

| Resource | Per fill | Roofline, million/s |
| --- | --- | --- |
| Sequencer | 245 ns | 4.1 |
| Three session threads | 730 ns | 4.1 |
| All 32 virtual cores; a thread runs up to 1.7 times slower on a busy host | 6 to 7 µs | 4.5 to 5.3 |
| One disk at 1.2 GB/s, the most that we saw; at 450 MB/s | 310 bytes | 3.9 or more; 1.4 |

The target of 4.5 million needs all four to improve. These designs were therefore not built:

| Design | Estimate |
| --- | --- |
| A thread that inserts into the memtable, and a Bloom filter of the keys in flight on the sequencer | 35 ns less on the sequencer, but 400 more on the machine, and a third party to exactly-once |
| One queue that a worker divides among the shards | 15 ns. Every read would have to flush it |
| History records that point into the log | A third fewer bytes. But logs differ between replicas and are recycled, while history files must be identical |
| Merges on several threads | The merger is 55% busy at 150 million IDs. It paused apply for 1.8 s in 36 s, probably where the buckets double |

## Overload

Twice the maximum for 30 s kept 95% of 3.98 million fills/s, with no election. That is one run, on tmpfs and with five session threads.

## 20 million rows and 300 gateways

The target of twice the main job's p99 is missed. Runs of 20 s:

| | p50 / p99, ms | Slowest cut, ms |
| --- | --- | --- |
| Main job | 0.74 / 1.39 | 21 |
| Large book | 2.1 / 9.6 | 169 |
| ... without cuts | 1.3 / 5.0 | |
| ... with cuts and eight session loops (`experiments/spare-session-loops`), on a contended host | 16.5 / 106 | 301 |

No collector pause exceeded 1 ms. With 300 gateways nearly every fill is a frame of its own. We blamed the system calls of the three session
loops, but eight gained nothing, in a pair of runs on a busy machine either. There the sequencer took 2 to 2.5 µs per fill, spread evenly over its first
reads of a dozen objects that a session thread had written. Saturated session loops at least make the frames larger. The next design would put
the small frames of one loop iteration into one prepared batch.

## Pending cancels

A load of instruments after 10,000 pending cancels took 2 s more of the process's CPU time. By thread, the sequencer took 0.1 s and the rest was
the compiler, still working on the path of a cancel with everything inlined. `server.options` now keeps it from inlining that path. A restart does
replay each cancel since the checkpoint, at 13 µs on a cold JVM; a fifth of that was a chain of comparators, which is gone.
