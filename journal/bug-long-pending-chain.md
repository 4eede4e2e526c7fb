# One fill blocked apply for seconds

**Found by** a model reviewer of the journal, in a run with 99,000 pending corrections that reached term 12.

**Cause.** A fill attaches all amendments that wait for it in one step of the sequencer, which sends no heartbeat meanwhile. One run
each, in memory, at a load average near 50:

| Pending for one fill | Apply |
| --- | --- |
| 100,000 sibling corrections | 2.0 s |
| A chain of 100,000 corrections | 2.2 s |
| 10,000 corrections and 10,000 cancels that match none (quadratic) | 3.2 s |

**Fix**, under version 3. At most 1,000 amendments wait for one booking; the next is `too_many_pending`. Attaching on a worker would
keep the heartbeats, but still stop all fills.

**Test.** `PendingAmendmentTest.oneFillAwaitsAtMostAThousandAmendments`.

**Cost.** Deferring an amendment visits the pending members of its chain. Longer chains from before the upgrade still apply in one step.

**Not fixed.** The fills of one group or log entry can together attach all of a source's 100,000, by the table in about 2 s. That takes
dozens of pending amendments for each of thousands of fills. A limit per entry would reject valid fills. `StateKnownIssuesTest` shows it.
