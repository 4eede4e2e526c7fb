# An opening position doubled the cash of a retired row

**Found by** a model tester of bookings.

**Cause.** `row_has_balance` looked only at the row, which the retirement had removed.

**Fix**, under version 3. An opening is rejected if its instrument may have lost rows and its account has a row in the
matching cash instrument. Refusing a cut of the same cluster in the loader would miss its CSV export; a tombstone per row
would undo the purpose of retirement.

**Test.** `TradeDateRulesTest.retiredRowDoesNotOpenAgain`.

**Cost.** Such an account needs an adjustment instead of an opening, also for a row that it never had. After an upgrade
with a closed date that holds for every older instrument.

**A gap in the first fix**, reasoned by its author and then reproduced by `rowThatWasRetiredWithoutCashDoesNotOpenAgain`: a row
with no cash creates no cash row. The checkpoint now also lists the accounts that have lost a row, at one bit each.

**Not fixed.** Version 2 kept no trace of such a row, so only refusing every opening after an upgrade would protect it. The row
had no quantity and no cash, so nothing counts twice. `StateKnownIssuesTest.rowThatVersion2RetiredWithoutCashDoesNotOpenAgain`.
