# A replayed partial cancel removed the corrected fill

A model tester of the fixes for invalid maps and earlier dates sent a fill of 100, a cancel of 50 that the gateway refused, and the correction to 50. The replay left no position.

**Cause.** The cluster orders a cancel and a correction by their first attempts, and saw none for a report that the gateway refused, for any reason.

**Fix.** Each refused amendment whose IDs are valid is logged as a group with a repeated member, which is always rejected. An unmapped one has placeholder cancels.
Corrections are logged too, or a full cancel would count as earlier than its correction. Test: `ReportBookerTest.amendmentThatTheGatewayRefusedKeepsItsOrder`.

**Cost.** A round trip and a rejected history entry per refusal. An amendment that lacks a setting for its ID, such as `RuthvenMultileg`, is not covered, but its correction is then unbooked too.

**Regression.** A model tester found that the first version submitted the placeholder as a real cancel if a waiting amendment had become unmappable, which removed its spread.
Test: `ReportBookerTest.waitingCorrectionThatBecomesUnmappableCancelsNothing`.
