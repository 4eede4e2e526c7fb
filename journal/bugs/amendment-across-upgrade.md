# A backdated amendment misread a chain from before the upgrade

**Found by** the model that wrote the trade-date rules, by reasoning; then reproduced in `TradeDateRulesTest`. Under version 2 a fill
of 100 was corrected to 70 on its date and again the next day. After the upgrade, a cancel of the first date left -30 in that
date's positions. A correction of a fill that version 1 or 2 had cancelled under a later date changed nothing. Live rows were right.

**Cause.** Those versions store only a chain's outcome, so version 3 assumed that the fill had its first contents until the winner's date.

**Fix.** `RecordedSteps` reads the amendments that changed rows from the log positions of the chain's revisions. The winners of
the revisions would not do: one revision can cover several pending amendments. Refusing a backdated amendment would also need the
dates, or else refuse ordinary ones.

**A regression of the first fix.** It opened the paced cursor of exports for each revision. A model tester cancelled 2,000 corrected fills after
an upgrade, and saw 5 and 11 elections. A correction whose own entry replaces the previous revision's contents now needs only a
lookup, and other revisions use an unpaced cursor. Test: `chainThatVersion2CorrectedInOrderNeedsNoScan`.

**Cost.** At most one history read per revision, at the first amendment of such a chain after the upgrade, and only if it is
cancelled or its source has a later date. `dates-of-earlier-versions.md` covers the dates that the earlier version itself recorded wrongly.

**The remaining scans caused elections.** A model tester sent 20,000 irregular amendments of such chains directly after an upgrade, and saw 5.
`ChainPreloader` now scans on the history's read threads before the batch applies, which changes no result. It scans each revision, also one for which
apply needs only a lookup. Test: `ChainPreloadTest.amendmentOfAFillThatVersion2CancelledScansOnlyInThePreload`.

I could not reproduce the elections: three replicas took 200,000 backdated corrections of fills that 0.2.0 had cancelled without one, both before and after
the change. That load took 12.5 s before and 17.3 s after, in one run each on a busy machine.
