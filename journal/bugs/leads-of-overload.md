# Three suspected hangs under overload

Model testers reported them as leads, from a machine with a load average of 75 to 100. A model ran each on real processes. None is a hang, and nothing was changed.

## Voters stayed `slow_cpu` for 90 s after a pause

Three replicas took 200,000 fills/s on an otherwise idle machine. Then 64 busy loops shared their 24 cores, and about 10 s later the leader was paused for 5 s. Three runs:

- The rate fell to about half when the loops started, before the pause. A replica was `slow_cpu` in every sample after the pause.
- In the 6 to 7 s after it, the paused voter's sequencer ran for 0.17 to 0.26 s, and waited in the kernel's run queue for the rest. So the condition was true.
- Fills continued. 4 s after the loops ended, no replica was `slow_cpu`, and the backlog had drained at up to 2.3 million fills/s.

At 100,000 fills/s with all three replicas on 3 cores of a busy machine, the clients' backlog ended 10 s after the pause began. The paused voter stayed `slow_cpu` for 30 s while it caught up (one run).

**Wrong guess.** An event loop yields its core after an iteration without an event, also if it has just applied entries. I expected that to cost a time slice for each 32 KiB.
Without that yield, in three alternating runs, the sequencer ran for 0.17 to 0.21 s and the conditions were the same, so I discarded the change.

## A restart replayed for 130 s, apparently in opening positions

An opening drains its shard on the sequencer, under a lock that a descheduled worker could hold. One voter replayed 3 million commands on 2 cores, at a load average of 160 to 190, alternately:

| Log | Replay, s | Sequencer running, s | In the run queue, s |
| --- | --- | --- | --- |
| Only fills | 18.8, 17.4, 14.1 | 1.5, 1.6, 1.3 | 16.7, 15.8, 12.6 |
| Every 30th command is an opening | 27.5, 37.7, 33.7 | 3.7, 4.9, 4.0 | 23.8, 33.5, 29.0 |

The last two columns add up to the first within a second, so the sequencer waited for a core and not for that lock. The 100,000 openings cost it about 3 s, which includes work that the shard workers would otherwise do.

## Readers across accounts might starve one another

A replica refuses a scan beyond its limit, and has no queue. 64 clients each read an instrument in a loop for 50 s, from about 1.8 million rows beside 20,000 fills/s. One run each:

| Cluster | Answers for each reader | Longest read | Failed reads |
| --- | --- | --- | --- |
| One voter with 1,200 MB | 26 to 64 | 10.4 s | 0 of 2,757 |
| Three voters with 900 MB and one shared core each | 18 to 52 | 14.5 s | 0 of 2,183 |

Fills kept their rate, and no reader starved. The order is random, so with enough readers a read can reach its timeout of 30 s; its error then names the last refusal.
