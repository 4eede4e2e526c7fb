# Orig Trade ID was looked up among Exec IDs

Found by a model tester of the clients and connectors. A file had `Exec ID`, `Trade ID` and `Orig Trade ID`. The synonyms of `fill_id` and of `original_fill_id` were chosen independently, so
the identity came from `Exec ID` and the reference from `Orig Trade ID`. With overlapping numbers a correction replaced another fill, with exit status 0.

`OriginalIdCheck` refuses an amendment if the column that belongs to either header is in the file, is not read, and differs. I did not switch the identity to `Trade ID` instead:
a reload of a file from an earlier release would then book every fill again.

The tester also found a false refusal: a fill with an empty `action` and `Status=Cancelled`, although the file had its cancel. The code tested the cell where it meant the column.

Tests: six rows of `BrokerFileTest`. The cost is a pass over a file whose two ID columns are equal.
