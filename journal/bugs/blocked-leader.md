# A leader that served nobody kept leading

A model tester of consensus found three ways: `consensus/leader-behind-firewall`, `consensus/leader-history-write-hangs` and
`consensus/stalled-follower-keeps-leader`. A model tester of stalls added `stalls/slow-leader-waits-for-replaying-follower`.

**Cause.** A leader was judged by its heartbeats and its own log writes. Neither shows that commands arrive, commit or apply. And the
handover of a slow leader counted only followers that serve, although a commit needs only their logs.

**Fix.** `StallDetector` watches the progress of admission, commit and apply. `DialProbe` opens new connections as a client would. A blocked
leader gives up only to a follower whose status shows that it is free of the problem. Tests: `BlockedLeaderScenarioTest`.

| Rejected | Why |
| --- | --- |
| Step down after any commit stall | With one voter down and one downloading, it causes an election every few seconds and stops reads |
| Hand over whenever the leader is `lagging` | Under overload the leader always lags first, so leadership would circle |
| Forward over the consensus link | It gives the sequencer the traffic of all clients, and HTTP on that replica stays unreachable |
| Probe from the sequencer | A TLS handshake there delays every fill |

No election or rejoin rule changes: a leader may step down at any time in the model.

**Cost.** One more thread, and one handshake per peer every 2 s, which briefly counts as a connection. About 40 more bytes in each status.
Earlier releases ignore them, and do not probe.

## A hung read of the history

A model tester of this fix blocked the leader's history reads. A resent fill then waited in its session loop, where admission never saw it, and
its connection stopped for good. `LookupMonitor` now lets admission time each loop's oldest lookup, with the same 10 s limit.
Test: `BlockedLeaderScenarioTest.leaderWhoseLookupOfARetryHangsHandsOver`.
