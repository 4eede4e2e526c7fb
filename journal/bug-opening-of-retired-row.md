# An opening position doubled the cash of a retired row

**Found by** a model tester of bookings. Case: `bookings/opening-doubles-retired-cash`.

**Cause.** `row_has_balance` looked only at the row, which the retirement had removed.

**Fix**, under version 3. An opening is rejected if its instrument may have lost rows and its account has a row in the
matching cash instrument. Refusing a cut of the same cluster in the loader would miss its CSV export; a tombstone per row
would undo the purpose of retirement.

**Test.** `TradeDateRulesTest.retiredRowDoesNotOpenAgain`.

**Cost.** Such an account needs an adjustment instead of an opening, also for a row that it never had. After an upgrade
with a closed date that holds for every older instrument. A retired row of an account without any retired cash can
still be opened.
