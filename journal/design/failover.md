# The acknowledgement gap of a failover

## Problem

The targets are 50 ms for a killed leader and 200 ms for a paused one. At 250,000 fills/s a kill cost 130 to 275 ms,
although the election is short ([failure-detection.md](failure-detection.md)). One timeline: 20 ms until the kernel closed
the sockets, 9 ms of election, 35 ms to the first acknowledgement and 100 ms of slow draining. A follower never runs the
code of a leader, so the JVM loaded, linked and interpreted it at the moment of the highest load.

## Changes

| Change | Reason |
| --- | --- |
| A replica runs a temporary in-memory cluster after it starts, and stops its leader six times | A class loading log then showed no class loaded by a replica during a real failover, so class-data sharing has nothing left to remove there; it would also compile nothing |
| The client merges the batches that it resends | The leader pays per frame. Only batches with the same send history merge, because that history decides between `rejected` and `unknown` |
| With 32 batches in flight, the client delays the next by 1/16 of the age of the oldest | A silence of 150 ms leaves about 90 frames per gateway instead of up to 1,250 (calculated). A fixed window would add a round trip between distant sites; this adds 6% of one |

The warm-up uses the production classes for sockets and metrics, not the simulator's, because the compiler inlines the
classes that it has seen. Its first version used the replica's own thread and queue sizes and held about 70 MB live,
which the real replica's collections had to copy, and its three sequencers polled. It now uses small sizes and no polling.

## Measurements

`bench --fault F --duration 6s --warm-up 6s` on a dedicated 32-core virtual machine, whose CPUs waited 33 to 115 s per run
for the host. Every run is listed and was verified. These are too few runs for a range, and merging was not measured alone.

| Version | Fault | Gap, ms | p99 before, and 1 s after, ms |
| --- | --- | --- | --- |
| Merging | kill | 142 | 7.7, 8.4 |
| Merging and warm-up | kill | 96; 90 | 5.7, 11.6; 10.4, 10.2 |
| Merging and warm-up | pause | 230 | 7.2, 7.0 |

The warm-up took 11 to 15 s beside the benchmark's load. Young collections during it took 16 to 26 ms, against 6 to 18 ms
without it. On a machine with a load average of 80 to 100 it took 25 to 30 s, with several needless elections meanwhile;
there was no control run.

## Wrong guess

I expected warm replicas to be enough. In the paused run the new leader was elected after about 155 ms, and the last
gateway still waited 75 ms more. Timestamps in the client, on the overloaded machine, showed the cause: a closed connection
deoptimizes the client's event loop, and failing and resending its pending frames took each of the ten clients of a loop
3 to 6 ms in turn. The leader received its 30th submission 130 ms after its election. Pacing is the response to that.
Its gain was not measured separately; the gaps of 0.1.0 are in [release-0.1-figures.md](release-0.1-figures.md).

## Where a kill's time goes

Timestamps in the client and the replicas' logs, b054972, `bench --fault kill --duration 5s`, 32 cores, two runs:

| Stage, ms | Gap of 71 | Gap of 97 |
| --- | --- | --- |
| Last acknowledgement until the sockets close (the remainder) | 48 | 59 |
| Pre-vote, two synced votes, first notice in a client | 5 | 11 |
| Until the last gateway has resent | 3 | 3 |
| Until the last gateway has a result | 15 | 24 |

I had expected deoptimization to dominate. Flight Recorder showed 2 to 4 deoptimizations in the new leader and no class
load. The time is the kernel's: it frees a killed process's memory before it closes the descriptors. A killed Python
process needed 49 and 64 ms for 280 MB of 4 KiB pages, but 18 ms for 2,000 MB of huge pages (busy machine). A replica had
2,400 MB of huge pages and 240 to 320 MB of small ones, mostly `malloc` arenas that the compiler had used and freed.

| Option | Small pages of a replica |
| --- | --- |
| `-XX:TrimNativeHeapInterval=1000`, which early JDK 17 updates lack | 121 to 135 MB |
| `GLIBC_TUNABLES`: one arena, in huge pages, never trimmed. Chosen; it adds about 150 MB of resident memory | 59 MB |

With that (11d2608) the followers saw the close 13 to 20 ms after `kill` returned, and the gaps were 36, 39 and 50 ms. The
rest of the wait grows with the heap, by about 9 ms per GB. Rejected on paper: keeping a socket open only through a
blocked `read`, so that it closes when its thread dies. That needs JDK internals, and a restarted `read` would use a stale
descriptor number.

## A warm-up that yields

- It uses mutual TLS, with a temporary authority, if the cluster does. The replica's own certificate would not do: the
  temporary cluster needs three replica identities and an administrator.
- Three rounds left 2 deoptimizations in the new leader, and six left 4. They usually take 4.2 to 5.0 s, and 5.9 s with
  TLS (bfbca77); six took 8.6 s (11d2608).
- It stops on a leader with load, and on a follower that lacks a peer. Resuming as soon as the peer reconnected put it in
  the middle of a rolling restart, so it now waits 30 s.
- Its threads do not get a low priority, because they would delay safepoints ([failure-detection.md](failure-detection.md)).

The warm-up is not the only disturbance of a restart. In a rolling restart (11d2608) the p99 per 100 ms rose from 1.7 to
between 3 and 17 ms during the first restart, when no warm-up ran at all. With the delay of 30 s the ratio was
still 3.6 (bfbca77). Two voters explain part of it, as below; the rest, probably start-up and replay on the shared cores
and disk, was not isolated.

## The p99 after a failover

It is 5.8 to 8.0 ms one second after the gap, against 2.3 to 2.7 before (bfbca77, five runs). I suspected the compiler: the
new leader compiles about 70 methods in its first second. But a control run that paused a **follower**, without any
election, shows the same spikes for as long as the pause lasts (`--duration 14s --warm-up 5s`, one run each):

| Paused | p99 before | 1 s later | 100 ms intervals with a p99 above 3 ms, before and in the last 5 s |
| --- | --- | --- | --- |
| Leader | 2.0 | 4.8 | 13%; 34% |
| Follower | 2.1 | 3.9 | 10%; 28% |

With two voters, a commit waits for the slower of two syncs and for every stall of the only follower, which a third voter
hides. So the remedy is a shorter tail on every replica, not a change to the failover.

## The Aeron peer

The peer's gap was 4 to 6 s, against 0.6 to 0.8 s in the prototype. Wrong guesses: the send interval, and one of Aeron's
5 s default timeouts. Sampling its election state showed the surviving follower copying the log for 1.4 s and replaying it
for 3.2 s. Aeron's default flow control follows the fastest receiver. Our harness sends the opening balances at full speed,
where the prototype preloaded them, and the slower follower fell out of the 2 MiB terms and stayed behind without a
warning. With `fc=min` on the log channel both steps take under 0.1 s, and the gap was 803 ms (11d2608). Earlier latency
figures of the peer may have come from two working members as well; that was not checked.

`benchmarks/aeron/run bench --scenario max-rate --rate 1000000 --duration 5s` then took 58 s and found 4 million fills/s.
