# A correction stopped every replica, because apply read deleted history

**Found by** a model tester of bookings. A partial cancel dated D waited for a fill of D+1. After D was closed and its history deleted, a correction
of that fill made all replicas exit with `HistoryDeletedException`, and again at each restart.

**Cause.** To compare the members of a group, `TradeRules` scanned the position of the pending cancel for every later correction. A pending amendment
outlives its date, and so its history.

**Fix.** The scan runs only if both were first logged at one position and one has an open date, which keeps that segment on every replica.
The position of a closed date's correction now comes from the pending list; it used to count as later than every pending cancel.

**Test.** `PendingAmendmentTest.pendingAmendmentsOfAClosedDateApplyWithoutItsHistory`.

**Cost.** If one group has a correction and then a cancel of the corrected quantity, and their date closes before the fill arrives, the cancel
stayed in `pending list`. `closing-forgets-first-attempt.md` removes that cost.
