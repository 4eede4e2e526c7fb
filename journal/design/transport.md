# Transport

## Problem

A fill crosses four sockets before its acknowledgement: gateway to leader, leader to follower, and both back. The
prototype measured 90 us per blocking round trip, against 142 us for the log sync, so the transport is about half of
the median. It must also run inside the simulator, do TLS, and leave the client jar free of JVM flags.

## Options

`experiments/transport` sends a 64-byte frame every 100 us from one polling client to an echo server, and measures
from the scheduled send time. Otherwise idle 32-core AMD EPYC virtual machine, JDK 17, three alternating runs of
20,000 samples each.

| Server | p50, us | p99, us | Server cores |
| --- | --- | --- | --- |
| Netty 4.2 epoll, raw echo without framing | 60.8, 45.1, 54.0 | 715, 95, 481 | 0.27 to 0.33 |
| NIO, blocking | 47.3, 50.5, 55.7 | 103, 95, 211 | 0.27 to 0.29 |
| NIO, spin 20 us | 53.1, 45.7, 50.8 | 115, 76, 118 | 0.36 to 0.39 |
| NIO, spin 200 us, so it never blocks | 15.0, 13.0, 15.4 | 46, 42, 30 | 1.00 |

- Netty's native transport gains nothing. Waking an idle virtual CPU costs about 35 us, whichever library waits.
- A spin shorter than the gap between events is pure cost: 20 us took 0.1 core and gained nothing. A spin pays only if
  it covers the gap, and then it takes a whole core.
- Aeron was not built: it needs JVM flags in the client, and is not TCP, which the TLS requirement assumes.

## Decision

Plain NIO, with the spin time chosen per loop.

- Frames are appended to one buffer and written once per iteration, so batching grows with load without a timer.
- A cross-thread task costs a system call only if the target is blocked.
- Pausing reads does not touch the selector unless data arrives during the pause.
- Name resolution and TLS handshake tasks run on a separate pool. Peers reconnect from the sequencer's loop, where
  either would stall fills.
- A write hands the JDK at most 256 KiB, because it copies all of a heap buffer before each attempt.

The first draft made each loop own its unregistered sockets. A socket in transit between the connector pool and a loop,
or between two loops, then had no owner at shutdown. The platform now tracks all sockets in one set.
