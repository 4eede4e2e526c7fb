# A replica applied its new log to an older state, and stopped

**Found by** a sweep of new simulator seeds: 8081927.

**Cause.** A downloaded checkpoint [replaces the log at once](slow-load-repeats-download.md). If it was then found corrupt, and an election had lowered the load's minimum
index, the load fell back to the empty state. Raft refused that state, but the sequencer kept it, and asked the log for entries below its base.

**Fix.** The sequencer discards such a state too, so the load starts again. With only that change on the failing build, the seed passes.

**Test.** `CorruptInstallationScenarioTest`. The fix has no cost.

## The sweep's other failure

Seed 8082561 is in [repeated-deleted-marks.md](repeated-deleted-marks.md).
