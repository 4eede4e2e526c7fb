# Logged retries blocked the sequencer of every replica

**Found by** a model of the history, by reading; another reproduced it.

**Symptom.** Three real replicas, with history reads of 15 ms. A client resends 600 old, cancelled fills between 12 new cancels. One run each:

| | Longest `status` call | Terms | All results |
| --- | --- | --- | --- |
| Without the fix | 4,116 ms | 5 more | 18.6 s |
| With it | 21 ms | The same | 9.3 s |

**Cause.** A retry behind an unapplied amendment of its connection is logged, so that its reason follows the submission order. Apply then read its original
on the sequencer, which sent no heartbeat meanwhile. Only the originals of amendments were preloaded.

**Fix.** `ChainPreloader` also reads a command's own identity, and the leader repeats the preload for a batch in which it has withdrawn an early result.

**Test.** `ChainPreloadTest.loggedRetriesNeedNoBlockingRead`: 10 blocking reads without the fix. The leader's second preload was checked only on the real replicas.

**Cost.** One more index lookup for each amendment and back-office booking, and a second read of a logged retry on the leader; not measured. Later commands
still wait for these reads, which now run in parallel.

## Not fixed: the scan of a late split

Later commands wait for it, though heartbeats and reads continue. On a real replica, `load splits` took 2.0 s after 9.2 million fills of the ex-date, against 0.6 s for `status`.
The scan is limited to 10 million positions; that of a reversal is not. Every later command may depend on the split's result, so none can apply first. Scanning before the split is logged
would need a second command that tells all replicas to start, and a plan that follows the fills in between. I did not attempt that change of the booking rules.
Expected failure: `SlowHistoryScenarioTest.scanOfALateSplitDelaysNoFillOfAnotherInstrument`.
