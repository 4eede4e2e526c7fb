# The status said "safe" without evidence

Model testers of consensus, HTTP and the operator's tools found it: `operator/safe-to-stop-with-disconnected-followers`,
`operator/safe-to-stop-with-delayed-follower`, `consensus/partial-partition-safe-to-stop`, `http-python/ready-while-seconds-behind`, and
four faults of the status page in a browser.

**Cause.** A voter measured its lag from the commits that it had heard of, so one that heard nothing had none. No status said who reaches whom.

**Fix.** Statuses echo each other's timestamps and list each link's round trip, from which `Topology` decides who is current and who could
succeed the leader. `accepts_fills` needs a leader that is not blocked. A learner adds the duration of its read indexes to its lag.

| On the page | Fix |
| --- | --- |
| "Safe to stop" from answers that had waited 2 s for a silent replica | `StatusPoll` asks again for answers older than 500 ms |
| A learner without a source said that there is no leader, with lag 0 | Both are unknown |
| An old leader's latency | Only the last 10 samples count |
| `id:7` and `name:7` | Accepted as on the command line |

Tests: `BlockedLeaderScenarioTest`, `StatusPageTest`.

**Rejected.** Adding the round trip to the lag that selects successors: a leader's slow link would disqualify every follower. A limit relative
to the fastest follower: with a second site, no near voter would ever be safe to stop.

**Limit.** An idle cluster commits nothing, so a follower's hung disk shows only with the next command.
