# Three kinds of unread column changed a row's meaning

Found by a model tester of the clients and connectors. Each load exited 0, and listed the column as ignored.

| Input | Effect | Fix |
| --- | --- | --- |
| `Quantity` 0 beside `Short Quantity` 300 in `load positions` | The short position was lost | `ShortQuantityCheck`, in every reader of positions. `reconcile` had been fixed alone, for three headers |
| `Original Date` on a correction, or `Orig Exec ID` without an action | Today's fill with that ID was replaced, or the replacement was added | `OriginalIdCheck` refuses the row |
| A third name of one column, as in `quantity,Qty,Shares` | It was never compared | A field's synonyms form a chain, and the checks follow it |

The first two rest on header patterns, because a number or an ID says nothing about its meaning. A header in another language still passes.

I found no fix for two more of the tester's files. One ends inside its last field, which a reader cannot tell from a complete file without a final line end.
The other has an unquoted `-1,500` in a row that also omits a trailing column, and so has the header's number of fields.

Tests: `BrokerFileTest.openingIncludesItsShortQuantityOrIsRefused`, and five more rows of that class. The checks cost nothing in a file without such columns.

A model tester of this fix had files refused whose `Short` column was a flag or counted lots. A negative quantity is now always accepted, and the header may have further words.
