# A vendor's price column ignored the instrument's split

**Found by** a model tester of the risk desk and end of day: `risk-desk/proxy-column-ignores-split`.

**Symptom.** Expected shortfall was 5,000 instead of 100, with the status `ok`.

**Cause.** `ColumnResolver` attached splits only to the column named by the symbol, so a 2-for-1 split in `ACME.N` was a
return of -50%.

**Fix.** A column that is named after no instrument takes the splits of its user, or else of another instrument that
uses it. The ex-date's price still decides whether to convert, so an index stays as it is. Merging all users' splits was
rejected: two share classes would convert one split twice. Absolute changes taken from another instrument's column are
still not rescaled by the user's own split.

**Test.** `PriceHistoryTest.vendorColumnHasTheSplitsOfTheInstrumentThatUsesIt`.

**Cost.** A small split can make a report incomplete until `split_adjusted` is stated.
