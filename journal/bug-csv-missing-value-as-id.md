# `NULL` was accepted as a fill ID

A lead of a model tester of the clients and connectors. Two equal rows with the ID `NULL` or `#N/A` were booked once, with exit status 0, because the second was a duplicate of the first.
`CsvField.getIdText` now refuses the markers that databases, data frames and spreadsheets write for a missing value, unless `--exact-ids` is given. Symbols are not affected: `NA` is one.
Test: a row of `BrokerFileTest.refusesWhatItCouldMisread`. The cost is one lower-case copy and hash of each ID, not measured.
