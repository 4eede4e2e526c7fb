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

## Many fills in one log entry

The fills of one entry could together attach all of a source's 100,000, by the table in about 2 s. A rule with a limit per entry would reject valid fills.

**Fix.** The leader counts the pending amendments that wait for each batch, and ends the entry at 1,000. Every replica also ends a poll after
that many. No result changes. Test: `PendingAmendmentEntryTest`.

**Cost.** One filter probe per fill, only while over 1,000 amendments are pending.

**Not fixed.** A group, or a batch of 128 fills, is not divided, and amendments that are still in flight are not counted. `StateKnownIssuesTest` shows the group.
A group applies at one position, so the only small fix is to reject it. That was dropped, because valid fills would then depend on arrival order.
