# The figures of release 0.1

These were measured on commits up to 0.1.0, against the targets of that release. The peer's cut times are mostly those of the
benchmark's own writer, [since replaced](peer-cut.md). Current figures are in [performance.md](../../docs/performance.md).

Unless stated otherwise: the replica code of commit 4a5ffc1, default settings, JDK 17, random seeds, and one 32-core AMD EPYC
virtual machine that runs all three replicas and the load generator. Each number in a list is one run, and every answer was
verified. [benchmarks.md](../../docs/benchmarks.md) has the method. Options without a command belong to `bin/ruthven bench`.

The machines share their hosts with other tenants, so compare only figures of one machine.

| Machine | `fdatasync` of 4 KiB, p50 in ms | Host |
| --- | --- | --- |
| M1 | 0.13 to 0.29 | Contended in the first round, less in the second, and quiet in the third |
| M2 | Not recorded | Contended |
| M3 | 0.13 to 0.27, once 0.69 | Mostly quiet |
| M4 | 0.3 to 0.5 | Contended throughout |

## The main job beside Aeron Cluster

On M1: 250,000 fills/s for 60 s, with 20 cuts of 2 million rows, alternating with the peer and with the baseline commit a29d61d.
`benchmarks/compare` runs the first two columns. Times are in milliseconds. The peer keeps no fill IDs and does not deliver its
cut. Contention slows it more, so the third round decides the latency targets.

| Figure | Ruthven | Aeron Cluster | Baseline | Ratio to the peer | Target |
| --- | --- | --- | --- | --- | --- |
| Slowest cut | 32.4, 39.4, 32.0 | 927, 856, 716 | 60.7, 43.2, 36.8 | 0.03, 0.05, 0.04 | 0.1: met |
| Median cut | 26.6, 23.5, 23.1 | 784, 600, 496 | 43.6, 34.2, 31.1 | 0.03, 0.04, 0.05 | |
| Acknowledgement p50 | 1.07, 1.02, 0.80 | 2.74, 1.34, 1.11 | 2.19, 1.43, 0.99 | 0.39, 0.76, 0.72 | 0.5: missed |
| Acknowledgement p99 | 3.20, 2.05, 1.66 | 10.4, 6.69, 2.13 | 24.4, 9.22, 4.93 | 0.31, 0.31, 0.78 | 0.5 and 1 ms: missed |
| Acknowledgement p99.9 | 5.7, 4.7, 4.2 | 16.9, 12.5, 6.4 | 39.7, 15.2, 11.1 | 0.34, 0.38, 0.66 | |
| Cores of the leader | 2.55, 2.49, 2.50 | 4.85, 5.04, 5.21 | 3.27, 3.37, 3.23 | 0.53, 0.49, 0.48 | 0.5: met in two runs |
| Cores when idle | 0.04, 0.05, 0.05 | 5.1 | 0.06, 0.07, 0.08 | 0.01 | Under 0.05 cores: borderline |

The disk and sockets alone allow a p50 of about 0.45 and a p99 of about 0.8 ms; see [the journal](fill-latency.md).

Each run is compared with the control run (`--cut-interval 0`) of its round.

| Against the control | p99, target 1.25 x | p99.9, target 2 x |
| --- | --- | --- |
| M1, whole run | 1.63, 1.26, 1.05: met in the quiet round | 1.5, 1.4, 1.2: met |
| M1, the second after a cut request | 1.66, 1.31, 1.09: the same | 1.5, 3.6, 1.5: met in two runs |
| M3, whole run | 0.57, 1.12, 0.77: met | 0.8, 1.1, 1.1: met |
| M3, the second after a cut request | 0.59, 1.12, 0.80: met | 0.8, 1.0, 1.0: met |

The runs on M3 had `--warm-up 7s`, a p50 of 0.73, 0.84, 0.75, a p99 of 1.53, 1.82, 1.43 and a slowest cut of 24, 21, 17 ms.

| With `--tls`, on M1 | Result | Against the same round | Target: at most 20% more |
| --- | --- | --- | --- |
| Acknowledgement p99 | 2.67, 2.48, 2.13 | -17%, +21%, +29% | Missed |
| Median cut | 26.3, 26.6, 23.6 | -1%, +13%, +2% | Met |
| Slowest cut | 36.0, 46.5, 36.7 | +11%, +18%, +15% | Met |
| Cores of the leader | 3.3, 3.4, 2.7 | | |

![Latency over time, through cuts, a checkpoint and a failover](latency.svg)

The plot is one run of `--duration 24s --fault kill --svg docs/latency.svg` at b47f8ca, on a noisier machine, with a p99 of
4.7 ms and a gap of 54 ms. `--html` writes the full report.

## Failover, rate and reads

These runs have `--warm-up 7s` and, unless stated, `--duration 6s`.

| Figure | Options | Result | Target |
| --- | --- | --- | --- |
| Gap, leader killed | `--fault kill` | M2: 38, 39, 33 ms; the peer 803, on another machine | 50: met |
| Gap, leader paused | `--fault pause` | M2: 178, 177, 182 ms | 200: met |
| p99 one second after the gap, and before it | `--fault pause --duration 40s` | M3: 1.8, 2.8, 1.5; 1.6, 2.3, 1.4 ms | Normal: met |
| The same, seconds after the book was loaded | The first two commands | M2: 5.4 to 13; 1.8 to 3.6 ms | Missed |
| 100,000 row reads/s, p99 | `--scenario reads` | M2: 0.74, 1.46, 1.34; M3: 16, 1.55, 0.38 ms | 1: met in two of six runs |
| 2,000 account reads/s, p99 | The same | M2: 0.72, 1.08, 1.10; M3: 18, 1.33, 0.37 ms | The same |
| Highest rate with p99 under 10 ms, million/s | `--scenario max-rate --rate 1000000 --duration 10s` | M3: 2.5, 2.5, 2.0; M2: 1.0, 2.0, 1.1. The peer 4 for 5 s, on another machine | 2.5: met in two of six runs |
| The same with counter IDs | With `--ids counter` | M3: 2.5, 2.5, 2.25; M2: 1.4, 1.1, 1.9 | 8: missed; [the shared disk allows 4 to 5](highest-rate.md) |
| One fill at a time, p50 / p99 | `--scenario one-at-a-time --duration 2s` | M2: 0.39 / 0.76, 0.29 / 0.61, 0.34 / 0.68 ms | |
| First second after 15 s of idling, p99 | `--scenario after-idle --duration 2s` | M3: 10, 12, 2.1 ms; 0.056, 0.051, 0.048 cores while idle | |
| One FIX session against QuickFIX/J alone (6928392) | `benchmarks/fix-gateway` | 0.93, 0.83 | 0.8: met |

The first collections after a load promote the new rows and pause for 10 ms or more. After repeated stalls the
[election timeout](../../docs/consensus.md#timeouts) rises to 1 s, and the gap of a paused leader with it.

## Recovery

| Figure | Command | Result | Target |
| --- | --- | --- | --- |
| Restart at 113 million IDs, just before a checkpoint: votes (bf2508d) | `--scenario restart` | 3.7, 3.6, 3.4 s | 10 s: met |
| It serves clients | The same | 9.6, 9.4, 8.4 s | |
| The p99 of fills meanwhile | The same | 2.6, 2.6, 3.2 x | |
| Rebuild at 104 million IDs (a4e45c7) | `--scenario rebuild --tls` | 25.3 s; p99 1.4 x | 60 s; 2 x: met |
| At 105 million, on M4 | `--scenario rebuild` | 45.5 s; p99 1.9 x | The same: met |

On separate 8-core machines with TLS, under the fault check's traffic of fills, groups and corrections at 250,000 a second, a
killed leader served again 8 to 30 s after each of 21 restarts. A rebuild at 88 to 112 million operations took 110 s there, which
misses the target.

## Clients and reports

Commit 2c85c4d.

| Figure | Command | Result | Target |
| --- | --- | --- | --- |
| Verified table of 2 million rows in Python, first call | `benchmarks/clients/measure.py` | 0.50, 0.50, 0.46 s | 1 s: met |
| HTTP: one fill; 1,000 fills | The same | 3.3, 2.8, 2.8; 8.7, 7.2, 8.2 ms | |
| HTTP: a read; a small cut; downloading 2 million rows | The same | 1.0, 0.8, 1.0; 7.2, 6.7, 7.2; 22, 21, 21 ms | |
| `status`; one fill from the command line, with JVM start | The same | 211, 192, 218; 309, 263, 253 ms | |
| `load fills` (4a5ffc1) | `benchmarks/load/run` | M3: 1.19, 1.16, 1.25; M4: 0.72, 0.81, 0.84 million rows/s | 1 million: met on M3 |
| Cut request to risk report, slowest; `risk watch` first warms up on one cut | `--scenario risk-watch --duration 9s --warm-up 1s` | 368, 436, 305 ms | 1 s: met |
| Value at risk against SciPy, median of ten | `benchmarks/risk/compare.py` | 98 against 289 ms: 0.34. On 2 cores 0.83 to 0.89 | 0.5: met on 32 cores |

`benchmarks/cuts/compare_exports.py` exports 2 million rows; median and range of five alternating runs, in milliseconds. The
Parquet files have 43 and 47 MB.

| | Ruthven | DuckDB |
| --- | --- | --- |
| CSV, in a running process | 71 (63 to 91) | 140 (129 to 155) |
| Parquet, in a running process | 116 (82 to 118) | 128 (110 to 152) |
| CSV, whole command | 350 (331 to 392) | 367 (332 to 394) |
| Parquet, whole command | 376 (359 to 402) | 414 (381 to 426) |

## A billion fills

Three replicas do not fit on the disk, so each column is one run of `--scenario full-day --replicas 1` on M4. Three on one machine
were run to 113 million IDs. A billion IDs of 64 characters do not fit either.

| Figure | 1,025 million UUIDs | 406 million IDs of 64 characters | Target |
| --- | --- | --- | --- |
| Further options | None | `--ids long --fills 400000000 --duration 10s --set pretouch_mb=0` | |
| p99, first and last period | 9.3 and 13.1 ms: 1.4 x | 9.2 and 10.5 ms: 1.1 x | 1.5 x: met |
| Memory per ID, whole process; no page cache | 7.6 bytes | 10.7 bytes | 8 at a billion: met; not shown for long IDs |
| Memory per further ID, after 25 million | 4.9 bytes | 5.5 bytes | |
| Disk per fill | 62.1 bytes | 114 bytes | 70 with UUIDs: met |
| Disk for the cuts | 2.8 GB for 446 | 1.1 GB for 413 | 4: met |
| Fetching an old cut, median and slowest of 20 | 1.3 and 2.6 s | 2.0 and 3.1 s | 5 s: met |
| The p99 of fills meanwhile | 16 ms | 17 ms | |
| Restart: votes, serves | 5.1 and 13.6 s | 3.4 and 8.4 s | No growth with the fills: missed |

## Scale

On M3, with `--duration 6s --warm-up 7s`; the first two rows and their main job ran for 12 s. A ratio compares with an undisturbed
period of the same run, or else with the main job of the same round, whose p99 was 1.3, 1.9, 1.9 ms and slowest cut 14, 16, 16 ms.

| Options | Ack p99, ms | p99 ratio | Slowest cut, ms | Target |
| --- | --- | --- | --- | --- |
| `--rows 20000000 --instruments 1000000 --gateways 300` | 4.9, 5.4, 6.6 | 3.9, 2.8, 3.6 | 126, 129, 123: 8.9, 8.2, 7.6 x | Cut 10 x: met. p99 2 x: missed |
| `--replicas 5` | 2.0, 2.6, 2.1 | 1.6, 1.4, 1.1 | 20, 23, 21 | 1.5 x: met in two runs |
| `--scenario hot-row` | 1.0, 1.1, 1.0 | 0.6, 0.6, 0.5 | 14, 14, 17 | 2 x: met |
| `--scenario day-replay --fills 30000000` | 8.0, 2.8, 1.9 | 1.2, 0.8, 1.1 | 46, 16, 14 | 2 x: met |
| `--scenario new-rows` | 9.0, 5.6, 12.4 | 1.9, 2.5, 5.8 | 114, 184, 124 | |
| `--scenario many-cuts` | 3.3, 3.4, 3.0 | 1.4, 0.7, 2.0 | 217, 197, 174 | |
| `--scenario stalled-reader` | 2.5, 2.3, 1.8 | 1.3, 0.7, 0.9 | 19, 19, 17 | |
| `--scenario hot-account` | 1.2 | 0.7 | 16 | |
| `--scenario hot-gateway` | 0.9 | 0.6 | 14 | |
| `--scenario colliding-ids` | 1.1 | 0.7 | 14 | |

On contended hosts the first row had a p99 of 3.7, 26, 7.8 (M2) and 34 ms (M4), and `new-rows` a ratio of 11 (M4).

With `--scenario overload`, twice the closed-loop maximum of 2.2 million fills/s was offered for 30 s. The cluster did 3.1 million,
with no election, and its resident memory went from 2.9 to 3.0 GB.

`--scenario trading-days --replicas 1 --fills 50000000 --duration 2s`, at b47f8ca: from day 2 to day 10, history stayed
at 620 MB, the index at 96 MB and resident memory at 2.9 GB. The log went from 603 to 637 MB. Each pinned end-of-day cut added 23 MB.

## Separate machines

Groups A and B: commit 4a5ffc1. Group C: 6f1f721 with the pacing of 1fe80eb, where `session_spin_us` was 100. Default settings,
mutual TLS, 250,000 fills/s, every process on its own 8-core virtual machine. The commands are under
[Several machines](../../docs/benchmarks.md#several-machines). Each number is one verified run with `--duration 30s --cut-interval 1500ms`.
The network is a user-space tunnel, and the machines' speeds vary by up to a factor of two, so compare only within a group.

| Group of machines | TCP round trip p50, ms | One stream, MB/s | `fdatasync` p50 / p99, ms |
| --- | --- | --- | --- |
| A: one gateway machine | 1.7 to 3.8 | 34 to 210 | 0.15 / 0.4 |
| B: three gateway machines | 1.5 to 2.2 | 73 to 79 | 0.16 / 0.4 |
| C: a replica and a gateway machine in each of 3 sites, 2 ms requested | 2.3 to 4.3 | 59 to 68 | 0.24 / 2.2 |
| C, 10 ms requested | 12.6 to 12.7 | 52 to 58 | 0.18 / 0.4 |

The configurations of A alternated, as did those of B. The worst gateway machine is shown. The peer has no encryption and
uses `--send-interval 3ms`, the best of six values on earlier machines.

| Configuration | Ack p50, ms | Ack p99, ms | Cut p50, ms | Slowest of 20 cuts, ms |
| --- | --- | --- | --- | --- |
| A, Ruthven | 5.6, 6.8, 6.6 | 12, 14, 14 | 135, 149, 144 | 149, 189, 163 |
| A, Aeron Cluster | 7.3, 8.7, 8.7 | 17, 50, 65 | 511, 538, 583 | 602, 596, 681 |
| B, 3 voters | 6.5, 6.8, 8.1 | 15, 14, 15 | 84, 91, 85 | 127, 119, 134 |
| B, 5 voters | 8.1, 15.0, 8.5 | 17, 36, 16 | 84, 67, 69 | 120, 89, 86 |
| C, 2 ms | 10.8, 10.0, 7.0 | 24, 21, 14 | 81, 79, 70 | 106, 92, 78 |
| C, 10 ms | 26.9, 28.2, 26.1 | 37, 40, 39 | 100, 108, 104 | 116, 140, 110 |

| Longest acknowledgement gap at peak, ms | Leader killed | Leader paused |
| --- | --- | --- |
| A, Ruthven | 222, 71, 65 | 192, 240, 207 |
| A, Aeron Cluster | 1,021, 1,287; a third run did not finish in time | 880, 1,439, 1,040 |
| B, 3 voters | 91, 60 | 227, 248 |
| B, 5 voters | 95, 72 | 201, 222 |
| C, 2 ms | 80 | 268 |
| C, 10 ms | 183 | 298 |

| Figure, from the medians of the runs | Measured | Target |
| --- | --- | --- |
| Slowest cut in A against its fastest stream: 18.9 MB, or 9.4 bytes per row, in 90 ms | 1.8 x; worst run 2.1 x | 1.3 x: missed |
| Slowest cut against the peer's, which is not delivered | 0.27 x | 0.1 x: missed |
| Ack p50 against the peer's | 0.75 x | 0.5 x: missed |
| Ack p99 against the peer's, which was 13 to 17 ms on earlier machines | 0.28 x; by pair 0.69, 0.28, 0.22 x | 0.5 x: met in 2 of 3 pairs |
| p99 of 5 against 3 voters | 1.1 x; by pair 1.1, 2.6, 1.1 x | 1.5 x: met in 2 of 3 pairs |
| Gaps in A | 71 and 207 ms | 50 and 200 ms: missed |

In A, one stream between the gateway machine and each replica carried 210, 63 and 34 MB/s, and a cut comes from both followers.
Two further pairs there compared 365864c with this commit: p50 5.7, 7.6 against 4.9, 5.3 ms; p99 11, 17 against 10, 11 ms; slowest
cut 229, 129 against 150, 137 ms.

Ten minutes at peak in C at 2 ms had no election, a p99 of 24 ms and a slowest of 200 cuts of 195 ms. In A and B, Ruthven had no
election during a measurement without a fault, and one per fault.
