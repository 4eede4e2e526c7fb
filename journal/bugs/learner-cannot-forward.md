# A site's client stayed on a learner that could not reach the leader

A model tester of streams found it (`streams/site-cut-does-not-fail-over`).

**Cause.** The route changed only after silence, and that learner refused promptly.

**Fix.** `SubmissionRouter` prefers the replica whose forwarding failed least recently, among learners and among the followers of a
fallback route. Test: `SubmissionTest.clientOfASiteLeavesALearnerThatCannotForward`. No cost.
