# A replica applied its new log to an older state, and stopped

**Found by** a sweep of new simulator seeds: 8081927. It has no shared case.

**Cause.** A downloaded checkpoint [replaces the log at once](bug-slow-load-repeats-download.md). If it was then found corrupt, and an election had lowered the load's minimum
index, the load fell back to the empty state. Raft refused that state, but the sequencer kept it, and asked the log for entries below its base.

**Fix.** The sequencer discards such a state too, so the load starts again. With only that change on the failing build, the seed passes.

**Test.** `CorruptInstallationScenarioTest`. The fix has no cost.

## The sweep's other failure

In seed 8082561 a marks commit applied under version 1. Its retry, 650 positions later, was rejected as `marks_deleted`, which the client reported as `unknown`. That reason is
documented for an unloaded version whose history is deleted, but `MarksModel` never gives it, and expects a duplicate. The model is unchanged.
