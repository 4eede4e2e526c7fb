# Three repairs never happened

A model tester of the operator's tools found the first two, and a fresh simulator seed the third.

| Case | Cause | Fix | Test |
| --- | --- | --- | --- |
| `operator/read-only-repair-source` | The linked backup was opened for writing | It is opened for reading | `DataDirectoryTest.fileThatIsOpenedForReadingNeedsNoWriteAccess` |
| `operator/learner-never-repairs-log` | A learner's request for a checkpoint goes nowhere | With a live source it sets the damaged flag, discards its log and fetches it again | `LearnerScenarioTest.learnerOfAnIdleClusterReplacesItsCorruptLog` |
| Seed 7002653, "timed out waiting for the repair" | By my reading of the trace: a recycled segment had an unreadable block just after the last batch. A restart takes that for damage, but the scrub never read it | The scrub reads that block | `LogTailLossTest.scrubFindsAnUnreadableBlockAfterTheLastBatch` |

Letting a learner request checkpoints needs a new message and gives a read-only role control over the voters' disks.

**Cost.** The learner does not serve while it reloads its state.
