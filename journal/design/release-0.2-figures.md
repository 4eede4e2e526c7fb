# The figures of release 0.2

These were measured on 0.2.0 and 0.1.0, against the targets of that time. Current figures are in [performance.md](../../docs/performance.md), and
their runs in [release-0.4-figures](release-0.4-figures.md). Times are in milliseconds unless stated. A list gives one value per run.

## The main job

250,000 fills/s on 2 million rows for 60 s, with default settings and a new seed per run. "0.2.0" is commit c86d37a, "0.1.0" is
00e4e5d, and a29d61d is the first working version. The systems alternated for three rounds on one 32-core AMD EPYC virtual machine
(ext4, JDK 17), which also ran the generator. Every answer was verified, and no run had an election. The host had other tenants;
"Steal" is the steal time of all CPUs during a run.

The [Aeron Cluster peer](../../docs/benchmarks.md#the-aeron-cluster-peer) has the same disk CPU tuning and delivers its cut to the same end point.
It keeps no fill IDs, takes no checkpoints and is told which fills are copies.

| Figure, from medians | Target | Result | Status |
| --- | --- | --- | --- |
| Slowest of 20 cuts, against Aeron | 0.5 x | 0.29 x | Met, except in round 1 |
| The same, against 0.1.0 | No slower | 0.77 x | Met, except in round 1 |
| Ack p99 after a cut request, against no cuts | 1.25 x | 1.20 x | Met, except in round 1 |
| Ack p50, against Aeron | 0.5 x | 0.68 x | Missed |
| Ack p99, against Aeron's one run without steal time | 0.5 x | 0.73 x | Missed |
| Ack p99; p99.9 | 1; 2 | 1.66; 3.3 | Missed |
| Bursty p99, against the steady p99 | 2 x | 4.1 x, and 1.6 x Aeron's | Missed |
| Cores at peak; idle | Under Aeron's 5.08; 0.05 | 4.54; 0.04 | Met |

| System | Round | Ack p50 | p99 | p99.9 | Max | Cut p50 | Slowest cut | p99 after a cut request | Cores | Idle cores | `fdatasync` p50 | Steal, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.2.0 | 1 | 0.81 | 18.4 | 53 | 105 | 20.5 | 51.5 | 3.84 | 4.51 | 0.06 | 0.24 | 17.6 |
| 0.2.0 | 2 | 0.74 | 1.54 | 3.0 | 9.5 | 20.1 | 25.3 | 1.56 | 4.54 | 0.04 | 0.23 | 6.0 |
| 0.2.0 | 3 | 0.83 | 1.66 | 3.3 | 9.7 | 18.6 | 25.4 | 1.66 | 4.56 | 0.04 | 0.19 | 2.0 |
| Aeron | 1 | 1.01 | 2.27 | 6.5 | 11.5 | 42.1 | 86.5 | 4.13 | 5.08 | 4.42 | 0.15 | 0.9 |
| Aeron | 2 | 1.24 | 4.64 | 8.6 | 14.8 | 45.4 | 92.6 | 5.34 | 5.02 | 4.41 | 0.21 | 47.2 |
| Aeron | 3 | 1.18 | 4.45 | 26.6 | 29.8 | 48.5 | 75.5 | 18.6 | 5.08 | 4.43 | 0.14 | 15.0 |
| 0.1.0 | 1 | 0.91 | 1.87 | 4.5 | 22.3 | 23.1 | 37.8 | 1.92 | 2.57 | 0.03 | 0.19 | 3.4 |
| 0.1.0 | 2 | 0.82 | 1.67 | 4.2 | 17.8 | 23.9 | 32.0 | 1.71 | 2.52 | 0.04 | 0.16 | 0.5 |
| 0.1.0 | 3 | 0.85 | 1.71 | 3.6 | 9.5 | 25.7 | 32.8 | 1.72 | 2.53 | 0.03 | 0.26 | 4.0 |
| a29d61d | 1 | 1.03 | 4.54 | 9.7 | 23.2 | 29.9 | 38.9 | 4.99 | 3.21 | 0.08 | 0.17 | 0.3 |
| a29d61d | 2 | 1.04 | 4.51 | 11.5 | 26.1 | 28.5 | 33.4 | 5.41 | 3.21 | 0.08 | 0.18 | 0.3 |
| a29d61d | 3 | 1.17 | 63.5 | 133 | 180 | 30.5 | 49.8 | 89.6 | 3.24 | 0.07 | 0.18 | 8.3 |
| 0.2.0, no cuts | 1 | 0.68 | 1.32 | 2.2 | 11.5 | | | | 4.52 | 0.04 | 0.21 | 0.3 |
| 0.2.0, no cuts | 2 | 0.77 | 1.47 | 2.5 | 10.0 | | | | 4.53 | 0.04 | 0.24 | 3.4 |
| 0.2.0, no cuts | 3 | 0.70 | 1.38 | 2.9 | 17.5 | | | | 4.57 | 0.05 | 0.22 | 2.2 |
| 0.2.0, bursty | 1 | 0.86 | 6.72 | 9.8 | 14.8 | 17.8 | 25.6 | 6.75 | 4.61 | 0.04 | 0.16 | 0.4 |
| 0.2.0, bursty | 2 | 0.91 | 6.75 | 9.7 | 13.5 | 19.2 | 38.9 | 7.13 | 4.63 | 0.04 | 0.25 | 6.4 |
| 0.2.0, bursty | 3 | 0.97 | 7.71 | 11.8 | 22.5 | 19.6 | 27.9 | 8.51 | 4.66 | 0.04 | 0.25 | 15.5 |
| Aeron, bursty | 1 | 1.93 | 6.46 | 12.7 | 39.2 | 51.4 | 68.8 | 7.29 | 4.78 | 4.46 | 0.13 | 84.8 |
| Aeron, bursty | 2 | 1.43 | 4.29 | 7.2 | 11.6 | 42.3 | 67.4 | 4.61 | 4.95 | 4.44 | 0.12 | 29.8 |
| Aeron, bursty | 3 | 1.29 | 3.69 | 7.1 | 11.7 | 44.3 | 65.1 | 4.42 | 4.98 | 4.43 | 0.16 | 3.3 |
| 0.1.0, bursty | 1 | 1.22 | 23.8 | 32.1 | 47.1 | 24.8 | 32.4 | 23.9 | 2.80 | 0.03 | 0.35 | 8.4 |
| 0.1.0, bursty | 2 | 1.24 | 25.9 | 33.3 | 43.3 | 25.2 | 32.3 | 27.0 | 2.63 | 0.03 | 0.21 | 11.8 |
| 0.1.0, bursty | 3 | 1.22 | 24.3 | 31.7 | 43.0 | 25.2 | 37.0 | 25.0 | 2.71 | 0.03 | 0.29 | 0.4 |

For bursty traffic, the generator of 0.2.0 drove the replicas of 0.1.0.

## Other loads on one machine

Commit 289ecec, on another machine of that kind. The runs of cuts had 19 to 79 s of steal time.

| Figure | Target | 0.2.0 | 0.1.0 | Status |
| --- | --- | --- | --- | --- |
| Highest rate with p99 under 10 ms, millions/s | 1.6 x 0.1.0 | 2.25, 1.88, 2.0 | 2.25, 2.0, 2.0 | Missed |
| Throughput at twice the maximum of 3.57 million/s | 90% | 88% | | Missed |
| 20 million rows and 300 gateways: p99 | 2 x the main job | 15.8, 15.9, 12.0 | 5.5 | Missed, and slower than 0.1.0 |
| Its slowest cut | 10 x | 154, 144, 132 | 174 | Met |
| First cut after a start, in a new client JVM; the median is 18 | 2 x | 153, 167, 147 | | Missed |
| First cut after a failover | 2 x | 28, 19, 17 | | Met |
| `cut create` at peak, median | 400 | 495, 503, 515 | | Missed |
| Retained cut of an open date, slowest of 7 | 1,000 | 1,603, 1,048, 1,088 | | Missed |
| Past cut, slowest of 7 | 1,000 | 1,400, 1,314, 1,383 | | Missed |
| Python live book, thousand fills/s | 250 | 276, 235, 193 | | Met in one run |
| `load fills`, 5 million new rows, s | 0.1.0 | 5.9, 4.8, 5.0 | 5.8, 4.7, 4.2 | Missed |
| The same file again, s | 0.1.0 | 5.1, 3.9, 4.6 | 4.1, 3.2, 3.3 | Missed |

A cut of a closed date took up to 2.1 s (target 5), and a slow link transfers each byte once; the runs are in [remote-cuts](remote-cuts.md).

These runs of commit c86d37a lasted only 6 to 30 s, and most had 16 to 153 s of steal time, so they are indicative.

| Figure | Target | Result |
| --- | --- | --- |
| Slowest of 10 cuts of a live book | 9, missed | 21, 37, 25 |
| Ack p99 with TLS | 1.2 x without | 1.31, 3.76, 1.66 |
| Gap after the leader is killed | 50 | 26, 41, 31; 0.1.0 had 160, 47, 48 |
| Paused | 200 | 357, 161, 167 |
| p99 of 100,000 row reads/s | 1, missed | 2.9, 1.6, 1.6 |
| Change stream p99, from the gateway's send | 3, missed | 13.3, 7.8, 12.4 |
| Aeron's own snapshot, during which it acknowledges nothing | | 209, 355, 280 |

## Separate machines

Virtual machines with 8 cores, mutual TLS and round trips of about 2 ms, at 250,000 fills/s. Their speeds differ by up to a factor of 2.

| Figure | Target | 0.2.0 | 0.1.0 | Status |
| --- | --- | --- | --- | --- |
| Ack p50; the idle floor is 3.2 | 1.2 x the floor | 5.1, 5.0, 8.8 | 4.3, 4.0, 8.8 | Missed |
| Ack p99 | 1.5 x the floor | 11.8, 10.3, 22.0 | 8.3, 7.8, 20.7 | Floor not measured |
| Ack p99 with 2 cores per replica | 10 | 123, 229, 243 | 172, 166, 315 | Missed |
| Slowest cut of a live book, 3 s apart | 40 | 27, 53, 48 | 177, 104, 161 | Missed |
| The same 60 s apart, of 7 to 10 cuts | 40 | 31, 40, 45, 51 | | Met in two runs |
| Download, against six raw TCP streams | 1.3 x | 0.67, 0.91, 0.73 x | | Met |
| Risk report, median | 100 | 296, 265, 234 | 522, 455, 452 | Missed |
| The slowest of 40, one a second | 150 | 483, 535, 522 | 1,006, 1,046, 969 | Missed |
| Ack p99 with 100 consumers of cuts on 20 learners | 1.25 x | 0.74, 1.32, 1.03 x | | Met in two runs |
| The same with 100 streams | 1.25 x | 1.59, 0.99, 1.08 x | | Met in two runs |

The runs are in `fills-between-machines.md`, `remote-cuts.md`, `continuous-risk.md` and `learners.md`.

## Availability

The same kind of machines and load, with three voters. [availability-table](availability-table.md) has the method, five voters and the causes of the misses.

| Fault | Target | 0.2.0 | 0.1.0 |
| --- | --- | --- | --- |
| Leader killed: gap | 50, missed | 178, 60, 61 | 95, 90, 88 |
| Paused | 200 | 174, 175, 187 | 224, 225, 198 |
| Without power | 200 | 191, 203, 178 | 203, 229, 335 |
| Unable to receive | 200 | 201, 196, 189 | 300, 224, 215 |
| Clients reach only followers | 200 | 160, 151, 189 | Outage |
| Leader's link slow for 6 s: normal after, s | 2 | 1.6, 1.5, 1.6 | 7.7, 7.8, 7.2 |
| Its disk | 2 | 0.3, 0.3, 0.4 | 6.2, 6.1, 6.2 |
| Its CPU | 2 | 2.8, 1.4, 1.0 | 6.6, 6.8, 6.8 |
| Slow follower: worst ack p99, against before | 2 x | 1.4 x | 1.2 x |
| Graceful stop of the leader: gap | 50 | 20, 24, 21 | 51, 23, 23 |
| One voter down and another restarts: gap, s | 3 | 1.6, 2.0, 1.1 | Outage |
| Empty replacement after a loss and a power loss: gap, s | 5 | 2.5, 2.9, 3.1 | 47 or more |
| Restart of one replica, s | 3, missed | 6.1, 5.5, 4.9 | 7.1, 8.6, 7.3 |
| Restart of all, s | 3, missed | 4.5, 3.8, 3.4 | 5.2, 7.5, 8.4 |
| A gateway resends its day, thousand fills/s | 1,000, missed | 781, 697, 689 | 241, 226, 265 |
| Ack p99 of new fills meanwhile | 2 x, missed | 2.1, 2.1, 10.2 x | 1.2, 0.8, 0.7 x |

A slow leader hands over only to a healthy majority. With a slow disk on the leader and a lagging follower, fills once paused for 10 s.
