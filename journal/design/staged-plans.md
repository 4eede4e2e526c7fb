# Corporate actions that stop no fill

## Problem

An action was computed between two log entries, so every later command waited: 3.6 s for 5 million holders, with elections, and 19.6 s for a late split
(earlier measurements). A scan of over 10 million positions was rejected (`split_too_late`). A sharded cluster loaded the rows into a watch, stopped for 400 ms at 100,000 rows, and refused more.

An action must still take effect at one position, with the result that the inline rule gives there.

## Options

Only the chosen one was built. The other figures are estimates.

| Option | Result |
| --- | --- |
| Hold the instrument's fills while the plan runs | No second round is needed. But a gateway keeps its order, so one fill of a popular stock stops the whole connection for 20 s |
| Keep the plan in memory, and write ordinary records at the commit | No reader changes. The commit copies 115 MB for 7 million rows and hashes each change, well over 100 ms on the sequencer, and it grows with the rows |
| Let later runs hold differences, so that a reader only concatenates | Amounts come out right, but a delivery that is taken back leaves a row of zeros and its dates, and a removal cannot be taken back. It has no exact oracle |
| Runs in which the last one prevails per account, expanded by the readers' cursor | Chosen |

## What is simpler than the first design

| First design | Now | Why |
| --- | --- | --- |
| `CommitAction` is the client's command, checks date and identity, and is deferred if it is not at the expected position | It is a command of the leader that states the outcome of the *next* position. The client's command follows unchanged | The rules already took a precomputed plan for a booking and a position. Identity, sequence numbers, rejections and the catalog of actions needed no line. A commit at another position is ignored, and the action is then computed inline, which is slow but right. So no safety depends on the leader's timing, and an unsharded replica still never skips a command |
| Only slice checkpoints are postponed | Every checkpoint is, and a checkpoint discards the parts | A plan's records are then in one segment. Retention, archives, backups, state transfer and the checkpoint format are unchanged |
| The leader reads a delivered instrument "only as the table requires" | It copies all rows of both instruments | Every check is then exact and local. An option with few holders on a stock with millions reads too much, which delays only itself |
| The commit carries changes of the allowances | It charges nothing | The leader knows each resulting row. A small one satisfies the invariant without a charge, and a large one is marked by its part. Only a change can unmark it, and that plans the account again |
| At most 8 further runs | Rounds continue until one takes under 20 ms, or 8 long ones have failed to be the shortest | 7 million rows need 5 |
| A threshold of 10,000 rows, or any history scan | 4,096 rows, or a *possible* scan of 65,536 positions | Whether an action scans depends on its rows' last dates, which one fill in flight can change. The possible scan depends only on the sources' counters |

Small actions stay inline. Staging all of them would remove one code path, but each would hold admission for a commit and take about four commits in sequence, and `eod` retires thousands of options.

## What the design had missed

- **The change digest was a sequential hash**, so its value after the commit needed every change in order. Deltas and removals now add their terms, and the leader sums those of a plan. Deltas commute anyway; account changes and cleared openings are still chained.
- **The row threads.** Their queue holds 65,536 deltas each, and the sequencer blocks when it is full. 7 million changes in one marker would fill it at 250,000 fills/s. A row thread now applies a plan in steps between later deltas, and a read of one account first applies that account's changes.
- **The postponed checkpoint is due directly after the commit**, and its snapshot forces the whole plan before any later delta. With 2 million rows on a busy machine, account reads waited up to 991 ms behind a snapshot. Cuts, checkpoints and further actions now wait until the leader's row threads have finished.
- **Paged readers reopen a position** and skip the records that they have seen: 214 times for a change stream of 7 million changes. Expanding each time would read the plan's whole range of the history again. The last expansion is cached.
- **A small inline action can scan across a large staged one.** Its cursor expands only the plans of its own instrument.
- **The heap throttle** assumed two pages per account for every action, so with 7 million accounts even a split of ten rows stopped apply while a snapshot was open. Under version 4 an inline action counts as 4,096 accounts, and a staged one waits on the leader instead.
- **An inline reversal followed the order of the history.** Under version 4 it is in account order, like a staged one, so that records are equal byte for byte.
- **A rejection can have millions of witnesses**, as a split of 3 for 2 has. The plan keeps the lowest 16,384, and starts again if fewer than 40 of those remain.

## Checks

`ShardedDifferentialTest` gives each staged plan to a sharded and an unsharded machine, and compares results, records, rows, dates, both digests, checkpoints and a rebuilt cut with an unsharded machine that plans
inline. Other commands apply between any two steps of a plan.

It passed its first run, and then 800 seeds. That was suspicious, so six faults were planted:

| Fault | Found by |
| --- | --- |
| The first run prevails; a replaced account stays in the totals; the scan ignores later records; a commit keeps the watches; changed terms are ignored | The differential test, with 8 seeds each |
| A part marks no row as large | Nothing. `StagedPlanTest` now has that case |

Two thirds of the simulator's seeds stage every action on more than 0 to 3 rows. `StagedPlanScenarioTest` kills the leader and shard servers within a plan.

An independent run with 5 million holders and heaps of 1.3 GB found two faults that no test had:

| Fault | Cause | Now |
| --- | --- | --- |
| After the commit, all slices were unavailable for 14 to 35 s | A source expanded the plan on the thread that sends heartbeats. Subscribers left it after 700 ms, and the next source started again. The collector could also take the expansion between two scans | Scan threads read a large plan, and the expansion stays until a reader has reached its end |
| A plan that exceeded the heap caused four elections | Each leader planned for 20 s, became `memory_full` and resigned | The leader estimates the heap while it copies the rows, and refuses. The first estimate omitted the sums that a late split keeps, and 4 million of those caused the same elections |

## Measurements

`bench --scenario large-split --holders 7000000`, once per topology on a quiet machine with 32 cores, at 250,000 fills/s of which 1% trade the stock, with a cut every 3 s. No run had an election, and
every cut was right.

| Action | Unsharded: s | Longest fill, ms | Longest read, ms | 3 shard servers: s | Longest fill, ms | Longest read, ms |
| --- | --- | --- | --- | --- | --- | --- |
| None | | 7 | 6 | | 12 | 30 |
| Split | 19.6 | 89 | 27 | 29.9 | 70 | 46 |
| Reversal | 35.0 | 30 | 12 | 44.8 | 36 | 647 |
| Late split | 32.3 | 18 | 12 | 48.4 | 27 | 1,991 |
| Expiry | 23.8 | 57 | 47 | 32.7 | 18 | 553 |

The slowest cuts took 2.7 and 1.7 s. The first action of a process has the longest wait, probably from compilation; that was not profiled. Logging 130 MB at 20 MB/s is 6.5 s of each action. The late split also
expands and reads the earlier split and reversal, which have its date.

A profile of the sharded worker then showed 32% in inserting the reported slices into one table, because each slice touches every page, and about 20% in hashing accounts that arrive in order. With a table per bucket
and a sorted array, 2 million holders took 7.9, 8.0, 8.0 and 6.0 s instead of 10.4, 18.0, 15.8 and 10.7 s, on a machine with three runnable threads per core. The table above precedes that change and the two repairs.

## Left

- [A later entry](plans-on-shard-servers.md) covers the commit of a retirement, and the reads of shard servers.
- One thread plans, through `BigDecimal`. The accounts are independent, so more threads would divide the first round.
