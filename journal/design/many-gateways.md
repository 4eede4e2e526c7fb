# Thousands of gateways on one leader

**Problem.** 3,000 gateways reached 346,000 fills/s. The targets are 1 million from 3,000, 2.5 million from 1,000 and 3 million from 30.
**Only the first is met.**

One machine's voters share a disk, and its packets are cheap. So three voters and three generators, each with 8 cores of its own, had to answer:

1. What does a leader sustain from 1,000 and 3,000 TLS connections, and does pacing, merging at the leader or a forwarding tier gain most?
2. What limits it at saturation: the sequencer's wait for a core, the session loops or the replication stream?
3. Does it keep its throughput and its leadership at twice that rate?
4. Does the preparation window limit that rate, and does a core of its own help the sequencer once it does not?

Figures are single, verified runs of 6 to 10 s on two groups of virtual machines, unless stated. Their network is a tunnel, and hosts stole up
to 4 cores, so differences below 20% mean little. Rates are sums over the generators, and latencies p50 / p99 in ms of the middle one.
The runs of 1,000 gateways without pacing and with pacing as built had a cut every 3 s, and the others only in the warm-up, whose backlog was dropped.

## Where the time goes

With 1,000 TLS gateways and 400,000 fills/s on one machine, both session loops were saturated.

| Share of a session loop | Work | Could merging at the leader save it? |
| --- | --- | --- |
| 40% | One `read` and one `write` per frame | No |
| 14% | One TLS record each way | No |
| 26% | Parsing and resolving | Its part per frame |
| 12% | Responses, `epoll` and hand-offs | Partly |

Between machines a frame costs about 35 µs of a session loop, and a fill 0.7. So the number of packets must fall, or they must go elsewhere.

## Options, at 1 million fills/s

| Design | 1,000 gateways | 3,000 gateways | Highest rate from 1,000, million/s |
| --- | --- | --- | --- |
| None | 305 / 786 | No progress for 30 s; 7,071 connections, repeated elections | |
| Merging at the leader | 485 / 1,188 | | |
| Followers terminate and forward batches | 108 / 397 | | |
| **Pacing, as built** | **35 / 76** | **68 / 163** | 1.0 to 1.7 |
| Pacing, and only 3 sockets per iteration as before | 25 / 61 | | |
| Pacing and the tier | 50 / 104 | | 2.0 |
| Pacing, and 30 gateways send 40% | 31 / 189 | | |
| Pacing with a third session loop | 37 / 86 | | |
| Pacing with 4; 8 times the queueing delay, and three or four blocking loops | 38 / 124; 47 / 99 | | 1.6; 1.6 |
| Pacing with twice the limit, a window of 131,072 and 3 sockets | 49 / 141 | | 1.6 |

The two prototypes are in `experiments/gateway-tier`. The tier has the highest rate, because it frees a core of the leader. But it adds a hop,
loads the followers that render cuts, and would need a principal and a sequence per merged frame. It is the next step for 1,000 gateways,
once the limits below are gone.

**Pacing.** A client cannot tell a queue from a stall, and a leader cannot see a queue in its network. So the client measures the delay,
and the replica says only how long it may wait, which is 0 below 32 submitting sessions per loop. A fixed budget of frames was rejected
unmeasured: it would delay fills on a fast machine and overload a slow one. On a leader that lost 4 cores to its host, the limit of 48 ms was
too low even for 250,000 fills/s, which took 133 / 330.

**Sockets per iteration.** A loop with hundreds of ready sockets reads an eighth of them per iteration instead of 3. With pacing that gained
nothing. It stays for unpaced clients of 0.3.0: on one noisy machine, their run at 1 million/s failed in the warm-up without it and completed with it.

## Overload

Pacing alone collapsed at 2.5 million/s offered: no progress for 30 s. A loop prepared a large frame of every session in one iteration and sent no
heartbeat meanwhile. Clients took the silence for a lost link, moved to followers and resent everything, which the leader then read from disk.
A loop with many sessions now prepares 32,768 commands at a time, in turn. With that, 2 million/s offered gave 1.5.
The first version also counted heartbeat intervals instead of time, which long iterations stretched. The two were fixed together.

| 1,000 gateways, twice the highest rate for 30 s | Highest; under overload, million/s | Slowest to fastest gateway | Leader | Peak resident GB |
| --- | --- | --- | --- | --- |
| Group 1 | 1.38; 1.31 | 0.59 to 0.77 | Transferred for `slow_disk` | 3.8 |
| Group 2 | 1.71; 1.22 | 0.76 to 0.78 | Kept | 4.0 |
| Group 2, with the first figure taken under steal | 1.02; 1.78 | 0.64 to 0.97 | Kept | 3.8 |

The drop in the second run is unexplained. A window of 131,072 gave 1.60 against 1.53 million/s, and in its run with twice the limit one gateway got
nothing for 6 s, also unexplained. Up to a third of the clients still change route in a run, and in some runs 70% or more; we did not record when.

## What limits 30 gateways

| Change | Million fills/s | The sequencer runs; waits for a core |
| --- | --- | --- |
| Group 1: 0.3.0; this release | 2.29; 2.15 | 0.77; 0.21 and 0.71; 0.23 |
| ... with blocking threads, three session loops and a core for the sequencer | 2.04 | 0.66; 0.17 |
| Group 2 | 1.93, 1.89 | 0.75; 0.21 |
| ... with a core for the sequencer | 1.73 | 0.88, a third of it polling; 0.06 |
| ... without history reads; with the data in memory | 1.84; 1.78 | |
| ... with four replication streams | 2.21 | 0.72; 0.24 |
| ... with four streams and a core for the sequencer | **2.69** | 0.83; 0.13 |
| ... also without history reads and with three loops | 2.13, with retransmissions | 0.89; 0.04 |

**We blamed the sequencer's wait for a core and the 24 readers, and that was wrong.** Removing either gained nothing. At saturation each
replication socket held 2 to 4 MB of unacknowledged bytes: one stream carries about 85 MB/s here. Only with more streams did the core help, in one run of two,
and the leader then had 1.6 idle cores. `experiments/striped-replication` has the prototype; neither change is in the product. With 1,000
gateways both together gave 1.63 million/s, under steal. `SCHED_BATCH` for background threads gained nothing.

Also seen, and not changed:

- TLS and `write` for the two followers take 15% of the sequencer.
- `ResendTracker.pollDateChanges` visits every source each 100 ms, which is 6% of the sequencer's time with 3,000 sources.
- From the 1,025th principal on, `FillStamp` cannot name it, so its fills leave the fast path. That is read from the code; `bench` uses one principal.
- 3,000 TLS clients that connect at once exceed the 1,024 pending handshakes. 1,805 were evicted and succeeded on a retry.
- Polling costs 1.4 cores at 250,000 fills/s between these machines. It stays, because a fast network gains from it.

## 30 gateways at 250,000 fills/s

| Alternating runs | 0.3.0 | With pacing |
| --- | --- | --- |
| One quiet machine, 12 s | 0.75 / 1.45, 0.75 / 1.36, 0.75 / 1.39 | 0.72 / 1.34, 0.66 / 1.19, 0.72 / 1.30 |
| Separate machines | 6.7 / 13, 7.5 / 18, 5.6 / 12, 5.2 / 12 | 9.3 / 24, 9.2 / 31, 8.0 / 21, 6.0 / 16 |

The second row is worse in every pair, although no client is paced there. In the first three pairs the host stole more during the new release's
runs; in the last it stole nothing. So 1.1 x is met on one machine and not shown between machines.
