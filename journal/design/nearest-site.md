# The nearest site, and status without a site

## Which site is nearest

After an election the leader could stay in a distant site, with acknowledgements at 64 ms instead of 8. Statuses carried round trips with the distance
subtracted, so they now also carry each voter's distances, as trailing bytes that release 0.3.0 ignores.

The example has two voters in east, two in west at 4 ms, and one in far at 60 ms.

| Measure | All run: east; far | East is lost: west; far | Verdict |
| --- | --- | --- | --- |
| Round trip to the nearest majority | 4; 56 | 56; 56 | My first guess. Without east every leader needs far, but a client near west waits twice as long for one in far |
| Sum of those round trips | 4; 112 | 56; 112 | Prefers 0 and 50 ms to 30 and 30, which commits sooner |
| The first, plus the mean to the reachable voters | 18; 102 | 75; 93 | With one voter per site, west and far tie |
| **The first, plus the mean to all voters** | 18; 102 | 69; 102 | A link keeps its last distance, and the clients of a lost site are near it |

The mean covers only voters whose distance every reachable voter knows. The measure is then one number per voter, and each handover lowers it, so there is no cycle.
The shortest round trip of a connection would never notice a longer route; two windows of 30 s do. A voter reports nothing for its first window.

The rehearsal of `benchmarks/sites` showed a removed leader handing over to far, because `consensus` selects the most current follower. Planned handovers now ask the policy first.
An election after a failure still ignores sites, and the policy corrects it 5 s later.

## Shard servers

A site is configuration, and only the planner reads it. In `RegisterShard` it would forbid naming the sites of a running cluster, as it does for a failure domain. The stable position
still needs two domains, not two sites: the planner leaves all copies in one site only if no other has room, and then the log could otherwise never be released.
A shard server still takes its feed from any follower, also a distant one.

## Status

`status` waited 3 s for each silent server. A shorter timeout would report a loaded server as unreachable. It now ends early only on evidence: every voter that has answered
does not hear that one either. Learners and shard servers count as silent with all voters of their site. `bootstrap` and `force-quorum` still wait 3 s.

## Bonds

Linux gives each port of a bond the bond's address and marks it as set, so a machine had no permanent address, and each reboot counted as a move.
`bonding_slave/perm_hwaddr` has the port's own. The test uses a copy of that layout; no real bond was available.
