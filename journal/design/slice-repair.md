# Reloading and moving copies

## Problem

A copy that is new, wrong or empty must replay from a file while the server's other copies keep serving. After a lost server, all others load at once, so
a design that delays the served copies stops every cut.

## Two feeds

| Option | |
| --- | --- |
| One subscription, restarted from the lowest position | Lost: the served copies wait for the whole replay |
| The main feed subscribes to the new slices at once, and buffers their changes | Lost: unbounded while a load stalls, and the loading copy must still render the cuts that it passes |
| A second, complete pipeline that joins the first at a common position | Chosen |

Pages of two subscriptions end at different positions, except at events. An idle cluster joins without help. Under load the server logs `JoinCopies`, which
has no effect but to end a page, and the main feed waits there.

**Wrong guess:** asking only when the second feed trails by less than 100 ms, and waiting 200 ms. In a fault run a server took 59 s to join. Now an empty main
feed waits without a limit, and a lag that has stopped shrinking causes attempts with doubling timeouts.

## Departures from the modelled rules

| Rule | Implementation | Why it is as safe |
| --- | --- | --- |
| 2: ignore replayed map changes | The server never acts on map records. It polls a linearizable status from after its registration | Statuses only move forward |
| 7: a lost file needs a new incarnation | `RetractHeld` has the effect of `AssignCopy` on held positions | It clears them and voids reports in transit, without a restart |
| 6: delete only below the held position | Old *unconfirmed* files go too | No held position has rested on one |
| None | The held position stays below an unconfirmed cut | It only holds less. Otherwise a restart could lose the base from which that cut is rendered |

## Old cuts

Servers used to render the newest three cuts at each start. With pruned files a cut may precede both kept ones. Keeping its base would make a cluster with one cut a
day replay a day at each start. So a missing piece is rebuilt on request, from temporary copies, and every retained cut is available.

That delayed *new* cuts in about one simulator seed of ten, for five reasons that we found one after another:

| Cause | Fix |
| --- | --- |
| Rebuilt pieces shared the renderer of new cuts, and 64 loads interleaved on one row thread | Their own renderer; one load per thread at a time |
| Clients ask all three copies, and the two slower ones worked through abandoned requests for up to 35 s | A request is refused after 100 ms. A replay without requests pauses, and later ends |
| A copy that merely lacked a new cut started to rebuild it. At 40 million rows, cuts went from 0.2 s to 23 s | It starts only after a second of requests |
| The checks in a marker counted as dense history, so the voter scanned one position at a time | Markers are left out of the estimate. At first we missed the chunks into which a marker is split |
| A subscriber that had just fallen behind queued with the replays | Its scans go first |

After the last fix 96 seeds passed. Each earlier one had seemed complete on 24 to 48. We first suspected read-ahead for closed subscriptions, which does not happen.

## Placement

The leader polls the servers, since a heartbeat in the log would grow an idle cluster, and one to the leader needs a route that survives elections. Silence counts
in polls of one term. Servers state their memory, because replacing a lost domain gives the others half as much again, and two full heaps stop all bookings.

## What the simulator found

- Two full disks at a retained checkpoint left it unconfirmed, and the stable position stalled for ever. A failed write of such a file now reloads the copy.
- A full disk during a download stopped the server.

| Planted fault | Seeds of 12 that failed | First message |
| --- | --- | --- |
| `TWO_HOLDERS` | 7 | A stable position has had files on too few servers |
| `REGISTRATION_KEEPS_HELD` | 4 | A server lacks the files of its held position |
| `STABLE_IS_RECOMPUTED` | 5 | The stable position fell |

One run of `bin/check-faults --shards 6`, with eight faults of shard disks at 5,000 operations/s on an overloaded machine, found no wrong answer in 630,000 operations. It
failed its limit of 10 s twice. One gateway waited 17 s during a restart of all shard servers, for which bookings that read rows must wait. Another waited 23 s
while one domain was down, just after an election; the cause is unknown.

Nothing can delete history on a sharded cluster yet, so the simulator never loses rows, whatever the rules. It compares the reports with the disks instead. Only
`DurabilityRulesTest` covers the deletion rule, and no test covers a server whose feed position has been deleted.
