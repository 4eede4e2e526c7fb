# The retry of a rejected fill was a conflict with its own repair

A model tester of the clients found it. A client sent a fill that was rejected, then other contents under that ID, and retried both.
The first got `conflict`, which asks for a correction of a correct fill.

**Cause.** The identity lookup took precedence over the retained rejection.

**Fix.** A retained rejection replaces a conflict. It does not replace a duplicate, whose contents are booked.
Test: `SubmissionResultTest.retryKeepsItsRejectionAfterOtherContentsAreBooked`. No cost.
