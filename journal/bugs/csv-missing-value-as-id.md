# `NULL` was accepted as a fill ID

A lead of a model tester of the clients and connectors. Two equal rows with the ID `NULL` or `#N/A` were booked once, with exit status 0, because the second was a duplicate of the first.
`CsvField.getIdText` now refuses the markers that databases, data frames and spreadsheets write for a missing value, unless `--exact-ids` is given. Symbols are not affected: `NA` is one.
Test: a row of `BrokerFileTest.refusesWhatItCouldMisread`. The cost is one lower-case copy and hash of each ID, not measured.

That sentence about symbols was wrong for `load instruments`, which refused to define `NA` or `NAT`. I found this while following the same tester's lead that an update
replaced a desk by `#N/A`, with exit status 0; a currency became `NULL` likewise. A definition may now have such a name, but a marker never replaces another value and is never a
currency. Tests: `BrokerFileTest.symbolMayBeSpelledLikeAMissingValue` and `missingValueMarkerReplacesNoValue`. I left the `group_id` of fills alone: rows with `NULL` there form one
group, which books the same positions or is rejected visibly.

A model tester of that change defined an instrument `#N/A`, which then took a fill whose own lookup had failed. Only `NA`, `NAN` and `NAT`, in capitals, are names now. An update may
also move an account to a desk such as `NA` that another account has.
