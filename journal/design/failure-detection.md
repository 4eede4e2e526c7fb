# Failure detection

## Problem

The longest acknowledgement gap should be 50 ms when the leader is killed and 200 ms when it is paused, yet three replicas
and a load generator on 2 busy cores must hold no needless election. Textbook Raft draws its timeout from T to 2T, so a
200 ms bound needs T under 100 ms, and a killed leader costs as much as a paused one.

## Design

| Rule | Reason |
| --- | --- |
| A closed connection starts the pre-vote at once | The kernel closes a killed process's sockets. A reset of one link is harmless, because the other follower still hears the leader and refuses |
| Followers campaign in ID order after the leader, 10 ms apart, with 10 ms of jitter on timeouts | The order prevents split votes, so nearly the whole budget is timeout (140 ms) and not random spread |
| A follower that refuses a pre-vote for its older log campaigns at once | At peak, the first follower is behind about half the time |
| Of two simultaneous pre-candidates with equal logs, the lower ID proceeds, for 20 ms | A permanent preference would let a voter that cannot reach a quorum block one that can |
| Time advances by at most 20 ms per tick | A follower that was descheduled, or a machine that froze, must run for seven ticks, reading its sockets in between, before it suspects the leader |
| A pre-vote is granted only after 100 ms of the granter's own running time without the leader | An election needs a majority that was running and heard nothing |
| Check-quorum waits 1 s, not one election timeout | Stepping down protects nothing, since commits and reads need a quorum anyway. A short timeout would turn a stall of both followers into an election. The cost is 1 s when the leader can send but not receive |
| A blocked leader disk waits 3 s | The followers' disks commit meanwhile, and a throttled cloud disk takes 500 ms per `fsync` |

Rejected on paper: an accrual detector (a garbage collection or scheduler stall does not resemble the history that it
learns from); heartbeats from a separate thread (they would hide a stuck sequencer); exponential backoff for slow disks.
Instead of backoff, election timers stop while the voter's own vote is being written, and a timed-out election stays open
during the next pre-vote. A vote that takes 500 ms to persist then elects in the same term.

## Results

In virtual time, with 1 ms per message and per write, the first commit after a kill takes under 20 ms and exactly one
term, in 20 seeds each of 3 and 5 voters (`ElectionTest`). A 60 s stall of all voters causes no election. Gaps measured on
real processes are in [release-0.1-figures.md](release-0.1-figures.md).

The first runs on real processes, at 50,000 fills/s on a 32-core machine with a load average of 30 to 45, are only rough.
From the closed connection to the new leader took 8 and 30 ms in the replicas' logs. The longest acknowledgement gaps of
whole runs were 93, 169 and 456 ms with a kill and 260 and 421 ms with a pause; the 456 ms run also had a 153 ms silence
of the leader before the kill. Two of the three logs that I read show elections without a fault, so 140 ms does not cover
the stalls of an overloaded machine: a leader whose sequencer alone stalls that long is replaced, by design. The last section
responds to that.

Wrong guess: that linking the `invokedynamic` string concatenations of the election's log messages delays the first
failover. The first failover of three bare nodes in a fresh JVM took 2.5, 2.6 and 2.9 ms of CPU, and 1.9, 2.3 and 2.4 ms
when compiled with `-XDstringConcat=inline`. That does not justify an undocumented compiler flag.

## Overload and start-up

I logged every long tick and every silence of the leader in a 2-minute run on 2 cores of a busy machine, with a timeout of
3 s. Each follower saw about 100 silences above 40 ms and 3 above 140 ms, up to 228. One of 226 ms came 40 s after the
previous long one, so a detector needs a long memory. Replaying that trace against a decaying sum of the stalls:

| Time constant | Timeout at that silence | At a silence of 127 ms, 46 s later |
| --- | --- | --- |
| 10 s | 140 ms: an election | 140 ms |
| 30 s | 1,000 ms | 153 ms |
| 60 s, chosen | 1,000 ms | 980 ms |

The first 280 ms of the sum are free and one stall counts as 140 ms at most, so that a healthy machine's occasional
collection or freeze changes nothing. A multiple of the longest recent stall would not have that property. This is close to
the accrual detector that I had rejected: single stalls are unpredictable, but an overloaded machine has many.

Other causes of elections, from the logs of runs on the same machine:

| Cause | Change |
| --- | --- |
| The first leader won before it had loaded its empty state, and handed over. This matches the extra elections on machines that ran their first replica | In term 0, a voter campaigns only with its state loaded |
| Two pre-candidates waited for the same slow voter, won together and split the votes | The one that endorsed the other waits 40 ms after it wins. Counting from the endorsement did not help |
| A cold replica stalled for 473 ms | For the first 5 s, one stall raises the timeout to 1 s. Doing so without a stall failed `ScriptedFaultTest`, which cuts the power just after bootstrap |
| One paused leader cost two terms and 382 ms. In virtual time: a follower grants a pre-vote, times out in the same instant, and is granted in return | That grant counts as an endorsement too |
| Both followers stalled for over 1 s, and the leader stepped down | Its own stalls extend that wait too |
| A render thread at nice 10 delayed safepoints. With one forced every 100 ms, 77 of 2,143 took over 140 ms to reach, up to 1,723 ms; beside it at normal priority, 16 of 2,429, up to 375 ms | No low priority below 8 cores |

A follower once recognized its leader 246 ms after the leader had logged its victory. That did not recur. The leader wrote
that log line, to a file, before its first message, so log events now pass through a queue. A TCP retransmission, whose
minimum timeout is 200 ms, would explain it equally well.

With all of this (0c3542b), `taskset -c 30,31 bin/ruthven bench --rate 25000 --rows 200000 --duration 2m` stayed in term 1
from bootstrap to the end, at a load average of 35 to 40 and with a longest gap of 249 ms.
