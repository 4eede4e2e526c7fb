# A learner's start erased the evidence of a lost log

A model tester of the operator's tools found it. After one start without a source, an offline backup of the learner succeeded without its fills.

**Cause.** Log recovery replaces the evidence with the damaged flag, and a learner cleared that flag at once.

**Fix.** It keeps the flag, and shows it in `status`, until it has caught up with a source. No cost.
Test: `LearnerRestoreScenarioTest.startWithoutASourceKeepsTheEvidenceOfALostLog`.

**A gap in the fix.** Fresh simulator seeds 8012035 and 8020129 stopped a learner just after it had caught up. It had reported the flag as cleared
before that write was durable, and came back damaged. Like a voter, it now reports the flag until then.
Test: `LearnerScenarioTest.learnerIsDamagedUntilItsReplacedLogIsDurable`.
