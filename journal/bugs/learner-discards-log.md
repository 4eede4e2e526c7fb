# A learner discarded its corrupt log before it had another

**Found by** a model reader of the fix in [Three repairs never happened](repairs-that-never-happen.md), as a lead. I reproduced it in the
simulator: during the repair, the last index that an offline backup could read fell below the intact prefix. A takeover at that moment
lost fills that `--allow-damaged-log` would have recovered.

**Cause.** The repair reset the log as soon as a source was alive, and fetched it afterwards.

**Fix.** A learner repairs its log as a voter does. It requests a checkpoint through its source, and the compaction after that durable
checkpoint removes the corrupt segment. It now also serves throughout. Tests: `LearnerScenarioTest.learnerKeepsItsIntactEntriesUntilItsCorruptLogIsReplaced`
and `learnerThatAnotherLearnerFeedsReplacesItsCorruptLog`.

**Rejected by reading.** Rewriting the corrupt blocks in place needs the lost batch boundaries. Dropping only the suffix while the replica runs
needs a second form of log recovery, because a restart reads through a truncated batch.

**Cost.** A new frame type. A learner's credential can cause a checkpoint, which I had rejected before; each replica passes on at most one
such request in 10 s. While its source runs 0.2.0, the learner keeps the corrupt segment until the next ordinary checkpoint.
