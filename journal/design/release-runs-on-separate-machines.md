# The remaining targets on separate machines

With the workers on 32 machines, the slowest download of 500 million rows took 0.69, 0.71 and 1.05 s in three runs, and the slowest risk report 2.4 s. Snapshots and acknowledgements miss their targets, because the leader has little headroom.

## Questions

Each needs links and disks of its own, so one machine cannot answer it.

1. Does a quarter of the clearing size on a quarter of the servers and workers take as long as the whole? What do adding, draining, slowing and
   killing a shard server cost the downloads and the fills? Three voters, six shard servers, a spare one and six workers' machines.
2. Does each step of a trading day grow no faster than its data? The ten machines of [trading-day](trading-day.md), with a quarter of its rows.
3. On the same ten, unsharded: overload, amendments, bursts, and snapshots at 2 million rows.
4. At full size: do the figures repeat, how do downloads compare with raw streams on the *same* machines, and what causes their tail?

All machines are virtual, with 8 cores and TLS, and the voters had the fastest by a probe of 4 s. Every run was verified. Times are ms. The first two sections are of commit d97dabb6.

## A quarter of the clearing size

`--profile clearing --scale 0.25 --instruments 2000000`, 24 workers on 6 machines, a download every 5 s. At 999,000 fills/s the cuts took 930 at the median and 1,217 at most; raw streams took up to 945.

A second run had 360,000 fills/s, so that the voters' disks would last for five minutes, and one event after another. The p99 is the median of those of 100 ms each.

| Phase | Cuts | Last worker: median; slowest | Median machine | Ack p99 | Longest gap |
| --- | --- | --- | --- | --- | --- |
| Undisturbed | 11 | 1,007; 1,291 | 569 | 33 | 153 |
| A seventh server starts, and serves 41 million rows 10 s later | 7 | 972; 1,139 | 567 | 32 | 105 |
| Another is drained, in 21 s | 5 | 1,127; 1,296 | 513 | 32 | 152 |
| One has two of its eight cores | 8 | 871; 1,164 | 585 | 40 | 97 |
| One is killed | 9 | 742; 1,024 | 700 | 47 | 93 |

Adding and draining cost at most 1.12 times for cuts and nothing for fills; the targets are 1.5 and 1.25. The last worker was on a machine that lost 1.7 cores to its host on average, and hides the faults.
The median machine shows them: a dead server costs 1.23 times. Its slices had three copies again 73 s after the kill, 60 of them the timeout.
The p99 rose in the last two phases, with no longer gap; we did not find whether the faults or the voters' growing ID index caused that.

## Unsharded

| Three voters, three generators | Result | Target |
| --- | --- | --- |
| 1,000 gateways: highest rate; at twice that for 30 s, million/s | 1.95; 1.86, and 1.53; 2.05, and 1.55; 2.18 | 2.5, missed; 90%, met |
| The slowest gateway's share against the fastest; elections | 0.72 to 0.82; none | |
| 30 gateways, likewise | 2.44; 2.37 | 3, missed |
| 3,000 gateways at 1 million/s: ack p50 / p99 | 64 / 172, and 159 / 512 at one generator | Sustained |
| 20% amendments of recent fills, 1 million/s offered | 232,000/s at each of the two generators that finished, so about 695,000 | Missed |
| Of any earlier fill, 500,000/s offered | 362,000/s | Missed |

In two runs the overload gave *more* than the closed-loop maximum before it. The likely cause is that a backlog fills the frames. In the 5 s after an overload from 1,000 gateways, the p50 at 250,000/s was still 81 to 98;
with 30 gateways it was 4. We did not find what outlasts the backlog.

| The main job's size, one generator | Runs | Target |
| --- | --- | --- |
| Snapshot: median; slowest of 20 | 12; 39, and 10; 14, and 8.6; 12 | 15, met in two |
| A live book's cut | 31; 49, and 27; 30, and 25; 36 | 25, missed |
| A download | 97; 128 | |
| Ack p99 in the second after a request | 12.2, 9.3 with live books; 8.6 with downloads | |
| Ack p99 without cuts | 14.5, 7.6 | 1.25 times; the runs differ by more than the cuts do |
| Ack p99 of bursty traffic | 32 | 2 times the steady one, missed |

By estimate, a live book's cut needs two commits of 4 to 5 each, the feed, a render of about 10 and the root's round trip, so its median is already the target.

## Full size, 52 machines

Commit ff174c25. Every other cut of the first run had the old [request window](download-window.md).

| Phase; half / 90% / last, median of the cuts | Downloads, 20 cuts | Live books with risk on new marks, 7 reports |
| --- | --- | --- |
| Fills/s; the burst | 999,000; 2.1 million | 999,000; 2.5 million |
| Marker received | 36 / 43 / 47 | 34 / 46 / 54 |
| Snapshot verified | | 41 / 64 / 110; slowest 181 |
| Rendered | 172 / 210 / 246 | 131 / 166 / 179 |
| Reports logged | 198 / 241 / 282 | 154 / 205 / 221 |
| **Cut verified** | 482 / 714 / 992; **slowest 1,160** | 205 / 224 / 264; **slowest 376** |
| Raw streams between the same machines, 8 rounds | 512 / - / 774; slowest 1,098 | |
| Every account's risk | | 2,121 / 2,845 / 4,077 |
| **The firm's value at risk** | | 4,081; **slowest 4,362**, against 5,000 |
| Ack p50; p99, by generator | 27 to 56; 167 to 270, one 1,466 | 24 to 62; 174 to 250, three up to 762 |

The slowest download is 1.06 times the slowest raw round. Four times the rows on four times the machines took 1.07 times as long at the median, and 0.95 times at most.
One workers' machine was last in nearly every cut, with a median of 991; the next had 786. It lost the most to its host.

After the first run, each workers' machine fetched its slices of a cut that had left the servers' memory, at the same time: 22 to 26 s with the start of the JVM, against a target of 60.

## Further questions

5. The slowest workers' machine decides downloads and risk. Do the 60 machines that the targets allow, 33 of them for workers, meet them? What does a dead shard server cost there?
6. How long does the migration of 100 million rows take under load, and what do the fills notice? Three voters, six shard servers and a generator.

## Full size, 59 machines

Commit e74f0eb1. A run allows 32 processes, which I learned from a first attempt with 33 that failed after its load. Each has four workers, so there are 128, with two slices each.
Three runs on the same machines; in the second, a shard server was killed after ten cuts.

| Phase; half / 90% / last, median of the cuts | Downloads, 20 cuts | Downloads, 21 cuts | Live books with risk, 9 reports |
| --- | --- | --- | --- |
| Fills/s; the burst | 999,600; 1.6 million | 997,400; 1.8 million | 999,600; 1.5 million |
| Marker received | 24 / 39 / 46 | 15 / 44 / 54 | 27 / 51 / 59 |
| Snapshot verified | | | 61 / 72 / 92; **slowest 304** |
| Rendered | 155 / 183 / 205 | 151 / 202 / 265 | 126 / 160 / 168 |
| Reports logged | 194 / 228 / 264 | 214 / 273 / 351 | 207 / 246 / 270 |
| **Cut verified** | 373 / 461 / 553; **slowest 713** | 403 / 477 / 571; **slowest 689** | 260 / 271 / 583; **slowest 1,084** |
| Raw streams of 156 MB per machine, 8 rounds | 421 / - / 624; slowest 947 | | |
| Every account's risk | | | 1,439 / 1,804 / 2,256 |
| **The firm's value at risk** | | | 2,260; **slowest 2,404** |
| The accounts written as CSV | | | 1,761 / 2,180 / 2,600 |
| Ack p50; p99, by generator | 31 to 73; 344 to 483 | 57 to 120; 328 to 627, one 2,589 | 47 to 109; 315 to 549 |

| Median machine of the first run, until 90% had finished | User cores | Kernel | Idle | Stolen (highest) | MB/s |
| --- | --- | --- | --- | --- | --- |
| Voter | 3.1 | 1.9 | 2.7 | 0.1 (0.1) | 125 to disk |
| Shard server | 2.2 | 1.4 | 4.2 | 0.2 (0.7) | 448 sent |
| Workers | 1.8 | 1.8 | 4.1 | 0.2 (1.4) | 341 received |

- **A download is at its limit.** It ends before the raw streams do, although it starts 155 ms later; those are Python's, and have no window. No machine is short of CPU: they wait for the network.
- **The gain over 52 machines is not all the layout's.** A machine has 22% fewer bytes, which explains the median worker's 482 to 373. The tail shrank more, because the worst host stole 1.4 cores instead of 2.9.
- **A dead shard server costs 1.08 times**: medians of 539 before the kill and 581 after it, and slowest cuts of 630 and 689.
- **Risk is bound by the workers' CPUs**, 6.9 of 8 cores. The books' cuts ran beside it at low priority, so the last one took 583 while 90% had theirs after 271. Without risk, or
  on 25 machines with it, their slowest took 435 and 376.
- **The slowest snapshot waited for the leader**: its marker reached the shard servers after 88 to 278 ms. Five of the nine took under 100.
- **Acknowledgements are the largest miss**: a p99 of 170 to 630 against 8 to 12 at 2 million rows and 250,000/s. It is 50 at 360,000/s from the same 1,000 gateways, so most of it is the queue of a leader at 80 to 90% of
  its capacity. [sequencer-cpu](sequencer-cpu.md) has the designs that were tried, and where that time goes. The p99 after a cut request was no higher than that of the whole run; there was no control without cuts.

## A migration of 100 million rows

Commit e74f0eb1, 250,000 fills/s, voters with heaps of 20 GB, six shard servers. The run was verified. `shard migrate start` took 90 s and `finish` 1 s.

**Fills stopped for 40 s before `finish`, and three times for 8 s after it.** The voters' disks of 24 GB were 97% full at the end, 12.5 GB of that with ten checkpoints, and fills resumed when the drop made the
reserve smaller. So the cause was probably `disk_full`, but no voter logged it; they do now. The run also showed that voters kept the memory of the dropped rows, which is fixed.

## The release candidate

The download's handling of slow links changed after those runs. Does the figure hold with it, on other machines? And does a migration stop fills when the disks have room?

Commit 870b2cdb, on another 59 machines and with another seed. It was verified at 998,500 fills/s.

| Phase; median of 20 downloads | Half | 90% | Last | Last, in the slowest cut |
| --- | --- | --- | --- | --- |
| Marker received | 44 | 50 | 54 | 78 |
| Rendered | 186 | 225 | 254 | 240 |
| Reports logged | 223 | 258 | 298 | 272 |
| **Cut verified** | 402 | 493 | 643 | **1,052** |
| Raw streams, 8 rounds | 430 | | 735 | 843 |

**One cut of the 61 on 32 workers' machines took over a second.** In it 90% of the workers had finished after 566, and the next two cuts took 976 and 802, so a few workers were slow for 15 s. Acknowledgement
p99 was 175 to 250 at 30 generators, and 500 and 1,565 at the other two.

A migration of 50 million rows at 250,000 fills/s, with room on the disks, was verified without an election. `start` took 41 s and `finish` 1 s. The longest gap was 106 ms, around the drop, and 46 during the copy.
