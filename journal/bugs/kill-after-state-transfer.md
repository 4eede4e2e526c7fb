# A kill just after a state transfer prevented resumption

A model tester of consensus found it: `consensus/kill-after-state-transfer-blocks-resume`.

**Cause.** The resume record named the checkpoint's entry before the reset of the log was durable, so the next process found its disk behind.

**Fix.** Before the reset the record falls below the checkpoint, which suits the old log and the new one. It rises only above the base, whose
entry is committed already. Test: `ResumptionTest.voterResumesIfItIsKilledBeforeTheResetOfItsLogIsDurable`. No cost.

**A bug in the fix.** An erased record keeps its index, and the first form read that term from an empty log. The simulator found it at once.
