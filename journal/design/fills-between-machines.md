# Fills between machines in release 0.2.0

Commit 47b61737 alternated with 0.1.0 and the Aeron peer: the main job for 60 s, new seeds, every run verified and without an election.
Three replicas and the generator each had an 8-core virtual machine. Ruthven used TLS. Times are milliseconds.

| | p50 | p99 | Slowest cut |
| --- | --- | --- | --- |
| 0.2.0 | 5.1, 5.0, 8.8 | 11.8, 10.3, 22.0 | 106, 83, 113 |
| 0.1.0 | 4.3, 4.0, 8.8 | 8.3, 7.8, 20.7 | 133, 84, 110 |
| Aeron Cluster, with its settings for one machine | 47, 49, 48 | 268, 147, 412 | 839, 889, 1,513 |

An idle TCP round trip took 1.5 ms (p99 2.4) and a sync 0.17 (0.36), so two round trips and a sync take 3.2 ms at the median. The prototype that
measures that floor under load was not run. The peer was not tuned for this network, so its row says little about Aeron.

The first two pairs looked like a regression, and we suspected the client's longer pacing. Runs of 20 s on four other machines did not
repeat it. The network drifts by more than the difference, so the question stays open.

| Replica, client | p50 / p99 |
| --- | --- |
| 0.1.0, 0.1.0 | 4.9 / 9.9, 5.4 / 12.1 |
| 0.2.0, 0.2.0 | 4.4 / 9.3, 5.2 / 12.7 |
| 0.2.0, 0.2.0 with the old pacing | 4.7 / 9.1, 8.4 / 17.5 |
| 0.2.0, 0.1.0 | 6.0 / 16.5 |

## Machines with 2 cores

The same job, with heaps sized for 4 GB of memory. The target of a p99 under 10 ms is missed by far. Unlike [on one machine](two-cores.md),
the two cores also run TLS and the virtual network. These runs were not profiled.

| | p50 | p99 | Longest collector pause | Peak resident GB |
| --- | --- | --- | --- | --- |
| 0.2.0 | 26, 50, 69 | 123, 229, 243 | 1.0, 2.7, 1.2 | 1.5 |
| 0.2.0 with G1 | 36, 43, 47 | 145, 181, 154 | 290, 220, 237 | 1.7 |
| 0.1.0 | 42, 47, 47 | 172, 166, 315 | 214, 223, 259 | 1.7 |
