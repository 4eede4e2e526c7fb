# Slow and half-reachable replicas

## Problem

In the prototype's measurements of 0.1.0, a leader with a capped link or disk kept leading while latency grew past 30 s,
and `transfer-leadership` timed out. A leader that could send but not receive cost 1.2 s. `status` showed none of it.

## A leader that cannot receive

A shorter check-quorum would turn a stall of both followers into an election. Instead the leader reports, after 50 ms,
that it hears no majority, and each follower counts only its own running time from that report. A follower that has
stalled answers first, which withdraws the report. The flag is in the peer status, whose extra bytes 0.1.0 ignores. A
follower that has granted a pre-vote ignores that leader's further entries, or its longer log would refuse the vote.

## What to measure

A handover helps only if another voter is better at the same work, so each signal must be comparable across roles.

| Signal | Verdict |
| --- | --- |
| Acknowledgement latency, queue length | Rejected on paper: any overload raises them, and only on the leader |
| Apply backlog | Reported as lag, but moves no leader. A saturated leader paces its followers, which then look idle |
| Time until a log entry is durable | Used: all voters write the same bytes |
| Lateness of a 10 ms timer | Used: a poll is bounded, so it measures the scheduler and not the load |
| Time until an entry is sent to a majority | Used. Unlike the time to an acknowledgement, it is 0 on a long, fast link |

A follower's link is untested until it leads. A load that exceeds every link therefore costs one needless handover, after
which the voters remember for 10 minutes that a leader's link was slow.

The disk threshold began at 50 ms. A simulated disk that completes one write per 300 ms then took 2.05 s to detect:
the age of the oldest write is a sawtooth, and the windows at its start counted as healthy. I first blamed the alignment
of the windows, which gave 2.04 s. The threshold is now 20 ms. The other thresholds are estimates.

## Control messages behind entries

The window of 8 MiB is 2.2 s on a link of 60 Mbit/s that two followers share. A second connection would avoid the
socket's queue but not the link's, and needs a negotiation with 0.1.0. I limited the bytes in transit to what the link
delivered in the last election timeout instead. The leader's own backlog is as long, so after 140 ms a transfer abandons
what it has sent to nobody. I did not build the second connection to compare.

## Results

A leader that ran for 10 of every 70 ms, by SIGSTOP and SIGCONT, had a successor 0.9 s after the fault began, with a
longest gap of 80 ms. That is one run at 25,000 fills/s on a busy machine. Slow disks are covered only in the simulator,
slow links only through proxies and in the simulator, and nothing was measured on separate machines.

On one quiet machine with 32 cores, at 250,000 fills/s with cuts, with every answer verified:

| Longest gap, ms | 0.1.0 | 2babd660 |
| --- | --- | --- |
| Leader killed | 62, 36, 34 | 53, 86, 68 |
| Leader paused | 192, 187, 172 | 186, 195, 193 |

The first row misses 50 ms and is worse than 0.1.0. Nine kills each just before and after this work (8216d75 and
540bcc82, with other changes between them) had medians of 32 ms (29 to 49) and 39 ms (33 to 51). I suspect a new leader's
initial window of 128 KiB for that part, but did not test it. The rest is unexplained.

One run each had no election: 60 s of bursty traffic, the overload scenario with `--duration 15s`, and 40 s at 25,000
fills/s on 2 cores. One rolling restart at 540bcc82 had a longest gap of 19 ms. Its replicas voted after 2.2 s, but served
only after up to 6.6 s.
