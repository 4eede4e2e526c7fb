# Failover on separate machines

## Problem

The first run of `benchmarks/availability` (14707b7c, 3 voters, 250,000 fills/s) had gaps of 77 ms for a killed leader, 213 for
a paused one, 228 for one that could not receive and 211 for one that the clients could not reach. After a follower had been
slow, a silent leader cost 1,132 ms. The targets are 50 and 200.

## Whose stalls extend the timeout

A follower counted each long interval of its own loop or of its leader's messages, for two minutes. With three voters, a
failover needs that follower's pre-vote.

| Option | Verdict |
| --- | --- |
| Forget the stalls when a voter's condition returns to healthy | Rejected on paper. On busy cores the condition changes often, and each change would remove the protection |
| Use only the leader's own stalls | A follower that was slow a minute ago would ask for 1 s once it leads |
| The lower of the follower's and the leader's sums | Chosen. A needless election needs a majority that hears nothing, and the leader observes exactly that as a silent quorum |

## Busy cores

Three replicas, the generator at 25,000 fills/s and two spinning processes shared 2 cores. Ten minutes passed without an
election. In a run of 30, the sum of stalls hovered around its threshold, and one stall of about 350 ms cost four terms.

I first counted loop intervals from 20 ms instead of 40. A trace showed that this raised a calm minute's sum only from 87 to
125 ms, against a threshold of 280, so I dropped it. What separates such a machine is the number of much shorter delays. A voter
now counts as contended while its timer is 2 ms late in a tenth of the samples. On those 2 cores that holds throughout. On 8
cores I saw it only for about 20 s after a start, and took it for harmless. But the fault checks' mixed load at peak also causes it,
and their silent leaders then cost 1.0 to 1.3 s. It now counts only below 4 cores.

## After the election

Timestamps in the clients and the new leader, three faults of each kind:

| Stage, ms | Kill | Pause |
| --- | --- | --- |
| Until the sockets close | 33 to 41 | |
| From the fault until the last gateway has resent | 42 to 70 | 157 to 163 |
| From there until it has a result | 15 to 23 | 26 to 50 |

After a pause, each gateway resent 60 KB at once, and the last one's oldest fills waited behind 1.7 MB of the others'. A client
now sends one batch until it has a result. A new leader's window starts at 1 MiB instead of 128 KiB. I did not measure the two
separately. Three smaller changes followed:

- The followers of a known leader add no jitter. Their order already prevents split votes. With all this, eight pauses and power
  losses of 5 voters cost 173 to 189 ms.
- A leader that could not receive still cost 209 to 230 ms. I first blamed late retransmissions, but the differences in the logs
  were clock skew. The likely cause: without TCP acknowledgements, it sends for about 35 ms and then stops, before the report
  that is due at 50 ms. A follower now counts its leader's last messages toward the silence if they committed nothing. Four
  such faults of 3 voters then cost 174 to 196 ms.
- A change of route takes two timeouts, and each waited for the client's next tick of 25 ms. They now have timers.

## The kill

The target stays missed, because the kernel frees a killed process's memory before it closes its sockets
([failover.md](failover.md)). For an idle replica of 2.5 GB that alone takes 22 to 41 ms here.

| Option | Result |
| --- | --- |
| A heap with 0.7 GB less resident | 26 to 29 ms against 33 |
| `-XX:ArchiveRelocationMode=0`, so that the class archive's 30 MB of small pages stay clean | A mean of 31 ms against 35, in 12 kills each. Not worth a fixed address in a network server |
| A helper process that shares the address space, and so frees it later | Rejected on paper. The kernel's out-of-memory killer and a cgroup kill end both, so only a benchmark would gain |
| One more connection for each peer, held open only by a blocked `read` | Would close at once. It needs raw descriptors, and a new kind of connection. Not built |

## Three unexplained faults

**A gateway without an acknowledgement for 15 s.** A command times out only if the client has made no progress, and the result
of a command that had already timed out did not count as progress. Behind a queue longer than its timeout, 2 s in that run, a
client therefore expired every command until the queue was gone. `SubmissionTest` reproduces that. I did not repeat the original run.

**A start that failed with a closed connection.** Three loops on one 8-core machine started 210 local clusters and loaded a file
into each. Five starts failed, two of them inside the bootstrap with only a connection error. In the logs that I read, a
replica's port was taken: that machine's outgoing connections use ports from 16384, not 32768. HTTP binds last, so such a replica
exits during the bootstrap. Ports now avoid the real range, and that failure quotes the replica's log. The original machine had
the usual range, so there I can only suspect another test's port.

**A load that resent rows.** One of those loads did, after an election. The leader ran its cold fill path 1.8 s after the 5 s
of start-up had ended. Start-up now lasts until stalls pause for 5 s. Another 210 starts and loads had no failure and no resend.
