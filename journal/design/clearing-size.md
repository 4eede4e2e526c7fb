# The clearing size on separate machines

## Questions

1. Do 500 million rows load, fit and verify at 1 million fills/s from 1,000 gateways, and what limits the cut there? No single machine
   holds three copies of them. The download needs the links of 24 shard servers and 25 workers' machines to come near 1 s, so that is the smallest cluster.
2. First, as a rehearsal: do the scripts work, and does a leader take that traffic beside a feed? Three voters, three shard servers and three
   generators at `--scale 0.1` give each server about its full-size share.
3. That leader was saturated. Which of its threads, by what, and what do the changes gain? The same nine machines, with a profiler.
4. The first full run filled the voters' disks. Does it pass with the account bitmap and the fixes below, by downloads and by live books?
5. With [a CPU for the sequencer](sequencer-cpu.md) and reports admitted first, does it sustain the rate, and what limits the snapshot, the cut and the risk report then?

All machines are virtual, with 8 cores and a tunnel for a network. Their processors differ, and their hosts steal up to 4 cores. TLS is on. Every figure is of one run,
and times are ms. `benchmarks/sharding` has the programs.

## The benchmark

| Choice | Alternative, and why not |
| --- | --- |
| Each process owns the accounts of its slices, with rows in proportion to their number | Equal shares: 25 processes have 10 or 11 slices, so slices would differ by 10% |
| Account sizes are log-normal, and the popularity of an instrument is independent of its ID | Popular instruments with low IDs would make the rows' ID deltas, and so the cut, too small. It has 9.9 bytes per row |
| The bulk load books all openings but one, which is a fill | The other processes recognize a finished load by that fill. Summaries count no rows |
| The burst multiplies the rate of the running schedule | A new schedule would forget the overdue fills |

## Rehearsal: 50 million rows on nine machines

| Commit ba2005f9 | Fills/s | Ack p50 / p99 | Cut: median; slowest | Raw streams |
| --- | --- | --- | --- | --- |
| Two polling loops per generator | 1,020,000 | 74 / 7,500 | 477; 597 | |
| Four | 975,000 | 89 / 11,700 | 687; 1,118 | 311 to 454 |

I suspected the generators, with 333 TLS connections each. More loops changed nothing, so it was the leader. On faster machines, at 25 million rows with live books
(a4c728bb), p50 / p99 were 24 / 150 at two generators and 28 / 1,155 at the third. Snapshots took 67 at the median and 119 at most, and the books' cuts 134 and 208.

## First run at full size: it failed

Commit 7543e461, 52 machines. The load took 480 s. Then the cluster booked about 650,000 fills/s, and after 50 million fills all three voters stopped on a full disk.

| Cause | Evidence | Change |
| --- | --- | --- |
| Voters held 50 million accounts | 170 s of the load, with 83% of the sequencer in `putAccount`; 13.7 GB resident; checkpoints of 1.3 GB | The account bitmap: 5 GB resident, checkpoints of 120 MB |
| Each of the 25 processes requested a checkpoint | Eight checkpoints took 10 GB | The first process requests it |
| The collector never paused | Both of its threads ran at 83 to 98% on each voter. An explicit cycle restarts Shenandoah's "learning", which starts a cycle whenever 30% of the heap are in use | `ShenandoahLearningSteps=0`, and a garbage limit of a third of the retained bytes instead of 512 MB |
| Openings were resolved on the sequencer | 53% of it | They are prepared on other threads |
| The leader examined all 10,000 sources for resends ten times a second | 6% of its sequencer in the rehearsal, in pauses of several ms | Only the sources with a new duplicate |
| A hash lookup for each fill's source | 13% of a follower's sequencer in the rehearsal | An array by source: 3% of the leader's afterwards |
| The disk reserve of 1 GiB was less than one checkpoint | The voters crashed instead of answering `disk_full` | The reserve grows by twice the last checkpoint |

These changes were measured together, so only the shares above are their separate gains.

## Second run: verified, but not at the offered rate

Commit e978013e. All 25 processes verified their rows in every cut, 500 million in all, and 136 million acknowledgements. The load took 191 s, from memory.
A shard server was resident with 8.9 GB and had 1.6 GB of files; a voter 5 to 6 GB, and 20 GB of files at the end.

**It sustained 725,000 of 1 million fills/s, so its cut times do not count.** The 990 ordinary gateways got their rate, with p50 280 to 490 and p99 2,400 to 13,400.
The ten busy ones got a third of theirs, and fell 84 s behind.

| Phase; median of the 18 cuts that all processes measured | Half | 90% | Last | Last, in the slowest cut |
| --- | --- | --- | --- | --- |
| Marker received | 85 | 93 | 101 | 101 |
| Earlier changes applied | 89 | 97 | 113 | 117 |
| Rendered | 231 | 332 | 409 | 340 |
| Reports logged | 657 | 822 | 913 | 723 |
| Workers have verified | 861 | 1,235 | 1,551 | 4,426 |
| **Limit:** raw TCP streams of 225 MB to each workers' machine; eight rounds | 570 to 1,000 | | 1,370 to 2,050 | |

| Median machine, until 90% had finished | User cores | Kernel | Idle | Stolen (highest) | MB/s |
| --- | --- | --- | --- | --- | --- |
| Voter | 2.1 | 1.4 | 2.9 | 0.9 (1.4) | 84 to disk |
| Shard server | 0.9 | 0.8 | 5.5 | 0.8 (2.3) | 152 sent |
| Workers | 1.3 | 1.3 | 4.7 | 0.6 (3.8) | 143 received |

- **Machines mostly waited**: for the network, and for the overloaded leader, in whose queue the reports spent 430 ms.
- **The last worker is as late as the last raw stream.** A few receivers have slow links or stolen cores, and their slices cannot move. On these machines no download reaches 1 s for the slowest of 20.
  A live book avoids the transfer.
- The cause of the slowest cut, 4.4 s with over a tenth of the workers late, is unknown.

## Third run: live books

Commit 7dd36db8, with the changes of [clearing-traffic](clearing-traffic.md), on another 52 machines. Every row of every snapshot and cut was verified, and 135 million
acknowledgements. No snapshot fell back to a download. The load took 248 s. One voter lost 4.5 cores to its host, gave up the leadership during the load, and never caught up.

**It sustained 912,000 of 1 million fills/s, so these times do not count either.** Processes without a busy gateway had p50 / p99 of about 150 / 330, two of them a p99 of 5,000 and 6,600.
Six of the ten busy gateways fell 43 to 51 s behind. During the burst the cluster booked 1.7 million/s.

| Phase; median of the 16 cuts that all processes measured | Half | 90% | Last | Last, in the slowest of 15 |
| --- | --- | --- | --- | --- |
| Marker received by the shard servers | 70 | 83 | 86 | |
| Earlier changes applied | 76 | 88 | 108 | |
| **Snapshot verified** | 108 | 136 | 178 | 256 |
| Rendered by the shard servers | 185 | 245 | 325 | |
| Reports logged | 517 | 647 | 672 | |
| **The book's cut verified** | 579 | 592 | 709 | 918 |

In the sixteenth, one process made its request 6.4 s late, so it counts as 6,442 and 6,633; from that request it took under 300 and 800. Its acknowledgements were late too.
Neither its collector nor its machine paused, and the cause is unknown. The cuts at the two ends of the period, which only some processes measured, took up to 308 and 1,473.

| Median machine, until 90% had their cut | User cores | Kernel | Idle | Stolen (highest) |
| --- | --- | --- | --- | --- |
| Voter | 2.3 | 1.9 | 1.3 | 0.4 (4.5) |
| Shard server | 1.3 | 0.3 | 6.2 | 0.1 (2.4) |
| Workers | 1.4 | 0.7 | 5.8 | 0.1 (1.4) |

**The overloaded leader is most of both figures**: the request takes 70 ms to become a marker, and the reports wait 330 ms for their commit. At 250,000 fills/s [the baseline](sharded-baseline.md) needed about 10 for each.
Without those waits a snapshot would take about 120 and a cut about 400; that is an estimate.

## Fourth and fifth runs: the leader, and then the benchmark

Both have the changes of [sequencer-cpu](sequencer-cpu.md), live books, and voters on whichever machines came first. Every row and 130 million acknowledgements were verified.

| Phase; half / 90% / last, median of the cuts | Third run | Fourth, before a5e82690 | Fifth, before 9280b82c |
| --- | --- | --- | --- |
| Fills/s; cores stolen from the leader | 912,000 | **996,000**; 0.6 | 929,000; 2.1 to 2.8 for 40 s |
| Marker received by the shard servers | 70 / 83 / 86 | 35 / 51 / 58 | 93 / 101 / 108 |
| Snapshot verified | 108 / 136 / 178 | 83 / 146 / 330 | 133 / 145 / 178 |
| Rendered by the shard servers | 185 / 245 / 325 | 147 / 238 / 358 | 195 / 245 / 293 |
| Reports logged | 517 / 647 / 672 | 199 / 303 / 414 | 290 / 337 / 384 |
| The book's cut verified | 579 / 592 / 709 | 317 / 353 / 664 | 364 / 391 / 430 |
| Slowest snapshot; cut | 6,442; 6,633 | 4,997; 5,681 | 1,420; 1,148 |

**The stalls of single processes were the benchmark's.** In the fourth run four generators stopped for 2 to 7 s, at 35 and 69 s of their periods. I suspected their
host, because the machines resembled each other. But each machine was running, with one core in the kernel, and the collector's log had a gap of 5 s before a pause: one thread
was touching a new array of gigabytes. The verifier held its model while it waited for the next shared cut. A process whose schedule left no gap between two cuts
therefore checked none until the end, kept every snapshot, and doubled its buffer of log positions. Its hold now begins when the cut is due. No stall has recurred.

**A book's render delayed the other books of its process**, whose markers and answers competed with 32 threads of normal priority. It now runs at low priority, and yields between parts.
From the median marker to the 90% of snapshots, the fourth run took 111 ms and the fifth 52; that includes the change above.

**The fifth run shows the remaining limit of the rate.** It held 1 million/s while the leader lost up to 1.4 cores to its host, and fell to 700,000 at 2.8. One follower lost none.
A leader could hand over for that reason, but today's rule needs both followers to have headroom, and we cannot produce steal in a test. It is not built.

## Sixth and seventh runs: they pass

Commit 2010e6a6 before a rebase. A probe of 4 s gave the 52 machines speeds from 1 to 2.5, and **the three fastest became the voters**. Their hosts then stole at most 0.2 cores.
Each run verified every row of 20 or 21 cuts and 130 million acknowledgements, and sustained 999,000 fills/s. The load took 165 s.

| Phase; median of the 18 or 20 cuts that all processes measured | Half | 90% | Last | Last, in the slowest cut |
| --- | --- | --- | --- | --- |
| **Live books:** marker received by the shard servers | 31 | 38 | 45 | |
| Earlier changes applied | 35 | 44 | 59 | |
| **Snapshot verified** | 64 | 80 | 121 | 218 |
| Rendered by the shard servers | 140 | 193 | 362 | 476 |
| Reports logged; two of three copies suffice | 169 | 233 | 404 | 494 |
| **The book's cut verified** | 257 | 272 | 291 | 435 |
| **Downloads:** marker received | 25 | 35 | 39 | 24 |
| Rendered | 169 | 240 | 377 | 502 |
| Reports logged | 205 | 290 | 455 | 554 |
| **Workers have verified** | 547 | 972 | 1,357 | 2,431 |

| Median machine, until 90% had their cut | User cores | Kernel | Idle | Stolen (highest) | MB/s |
| --- | --- | --- | --- | --- | --- |
| Live books: voter | 2.9 | 1.7 | 2.7 | 0.1 (0.2) | 105 to disk |
| Shard server | 2.6 | 0.4 | 4.4 | 0.4 (3.3) | |
| Workers | 1.9 | 0.8 | 4.8 | 0.5 (2.4) | |
| Downloads: shard server | 1.1 | 0.9 | 5.1 | 0.9 (3.3) | 210 sent |
| Workers | 1.8 | 1.5 | 3.6 | 1.1 (3.2) | 196 received |

| Acknowledgements, range over the generators | p50 | p99 | p99 of the second after a request | The burst of 3 million/s |
| --- | --- | --- | --- | --- |
| Live books | 47 to 80 | 248 to 485 | 249 to 594 | 2.5 million/s; p99 up to 3,750 |
| Downloads; one voter's disk was slow for 25 s, and another's for 1 | 34 to 87 | 782 to 3,244 | 270 to 2,966 | 1.4 million/s; p99 up to 5,100 |

- **The limit of a book's cut is about 170 ms**, computed: two commits of 10, the feed's 10, and 110 to 140 for the render of the second copy, which hashes 0.6 GB on 8 cores. The median is 1.7 times that.
- A snapshot's limit is about 30: one commit, the feed and one round trip. Half of its 64 ms is the way to the marker through a leader at 80 to 90% of its capacity.
  The slowest snapshot was on the machine that had lost the most to its host in the probe.
- **A download is over for half of the workers after 550 ms, and the rest is tail.** The machines' own medians range from 400 to 960. The last worker of the six slowest cuts
  was on four different machines, and none recorded why.

## Value at risk

`--live-book --risk same`: each worker computes its accounts on the snapshot, beside its machine's gateways and verifier, and sends its vectors to one reducer.

**The first run, with a report every 5 s, was not verified.** Most machines needed 1.5 to 2.2 s, but the slowest one was saturated and fell further behind with each report, so the
firm's figure took 5 to 17 s. It had not finished when we stopped, and ten processes failed at their end because the reducer had already closed, which the benchmark now tolerates.

The second, at commit 214bbea1 on another 52 machines, had the profile's interval of 10 s. It was verified at 998,000 fills/s, with one handover of the leader for a slow disk.

| Phase; median of the 7 reports that all processes measured | Half | 90% | Last | Last, in the slowest |
| --- | --- | --- | --- | --- |
| Snapshot verified | 71 | 109 | 177 | 282 |
| Every account computed | 1,588 | 2,160 | 2,840 | 4,810 |
| **The firm's figure** | | | 2,883 | 4,831 |
| The accounts written as CSV and synced | 2,065 | 2,662 | 3,748 | 6,603 |

The workers' machines computed on 6.3 of 8 cores at the median, and lost up to 3.1 to their hosts. So the report is bound by their CPUs, and its tail by the slowest. One generator had
acknowledgement gaps of up to 6.8 s, for an unknown reason; the busy gateways' p99 was 2.3 to 9.9 s. The books' cuts took up to 1,088 beside the reports.

Raw TCP streams of a cut's bytes between those machines, eight rounds: 570 to 810 for the median machine, and 1,450 to 2,090 for the last.

## Faults at this size

One trial each.

| Fault | Result | Target |
| --- | --- | --- |
| `kill -9` of every server, after 130 million fills; page caches stayed | The leader serves after 6 s. Shard servers load their files in 4 to 6 s, and have replayed 64 million positions after 31 to 35 s | 15; 60 s |
| `kill -9` of a shard server under load, beside risk workers | Snapshots and cuts as before: slowest 191 and 1,077 afterwards, 180 and 1,131 before, on the 14 machines with a result. Three copies again after 99 s | 1.5 x; 180 s |

After the restart, a `load accounts` of one row ended only at 65 s, because it read all 50 million accounts.

## What stands in the way

1. The leader has 10 to 40% of headroom, depending on its machine; see [sequencer-cpu](sequencer-cpu.md). That decides the acknowledgement p99, the burst and half of a snapshot.
2. For downloads and risk reports, the slowest workers' machine. Its slices cannot move, because the product has no scheduler.

## The main job's size, unsharded

Commit 2346daf9, whose cuts have format 2, alternating with 4d49d120; 30 s and 20 cuts each, all verified.

| | 0.3.0 | This | 0.3.0 | This | 0.3.0 | This |
| --- | --- | --- | --- | --- | --- | --- |
| Waiting for the host, CPU-seconds | 48 | 11 | 70 | 18 | 71 | 50 |
| Ack p50 / p99 | 0.95 / 3.8 | 0.92 / 2.6 | 1.18 / 4.8 | 1.19 / 4.5 | 1.12 / 4.7 | 1.02 / 3.1 |
| Cut: median; slowest | 22; 37 | 18; 31 | 24; 40 | 25; 52 | 28; 54 | 24; 37 |

The median of each figure is below that of 0.3.0, but the host disturbed 0.3.0 more.
