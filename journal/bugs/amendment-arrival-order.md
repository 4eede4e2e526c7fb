# A cancel's effect depended on arrival order

**Found by** model testers of bookings and load.

**Cause.** A pending cancel was tried once. The check for an ID of an earlier date ignored the group's own members. A pending
correction that failed took its fill with it.

**Fix**, under version 3. Waiting cancels are tried again after each change of their chain. The check includes the group.
Each pending amendment is staged apart, and stays pending if it fails.

**Tests.** `TradeDateRulesTest`, `BookingModelTest`.

**A gap in the first fix.** A pending correction that made the sum of a row overflow still rejected its fill, because sums are
checked at the commit. After such an overflow the command is now staged again with running totals, and the correction stays
pending. Keeping totals always would cost a blocking row read per amendment. Test: `PendingAmendmentTest`.

**A lead that does no harm.** An open date's amendment that changed no row does not prevent a retirement. By reading, such an
amendment has lost for good, so nothing refers to its instrument again.
`TradeDateRulesTest.retiringTheInstrumentOfALosingCorrectionChangesNoPosition` confirms it.

**Not fixed.** A chain's record lists at most 8 members with a waiting cancel (`StateKnownIssuesTest.ninthWaitingCancelOfAChainIsTriedAgain`). Finding the
others among the stored corrections was designed and not built: each amendment of such a chain would read all of its revisions on the sequencer, which
trades a cancel that `pending list` shows for a pause without a bound.
