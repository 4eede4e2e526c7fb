# A late split made a reversed opening position count as profit

**Found by** a model tester of end of day and risk. `profit_since_eod` was 10,000 for 0; release 0.2.0 was right.

**Cause.** From version 3, a split records its difference of a later-dated booking as a continuation of that booking. `BaselineTracker`
took it as a further opening in the old units, and converted both.

**Fix.** It skips continuations. Test: `ValuationTest.reversedOpeningIsNoProfitAfterALateSplit`. No cost.
