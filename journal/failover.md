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
Its gain was not measured separately; the current gaps are in docs/performance.md.

## The Aeron peer

One run of `benchmarks/compare --fault kill` gave the peer a gap of 6.2 s, against 0.6 to 0.8 s in the prototype. Its
election timeouts, term lengths and idle strategies equal the prototype's. That run sent a batch every 100 µs, where the
prototype used 400 µs, as the peer now does with `--fault`. I suspected one of Aeron's 5 s default timeouts, but on the
overloaded machine, with a 1 s heartbeat timeout, back-off idle strategies and 50,000 fills/s, the gap was 2.25 s. So the
harness adds no fixed 5 s; the cause of the 6.2 s is not established.
