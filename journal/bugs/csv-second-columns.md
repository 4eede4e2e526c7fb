# Three more ways to load a contradicting or altered value

Found by a model tester of the clients and connectors. Each load exited 0.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `Multiplier=1` beside `Contract Multiplier=50` defined 1; likewise quantities and prices outside fills, `Instrument=Call`, and an empty `original_fill_id` beside `exec_ref_id` | A second accepted name is exempt from the checks of unread columns, and only the parser of fills compared it | `SynonymCheck`, which every loader gets |
| A `deliver_price` of `$50` booked EUR 50 | One currency check per row, that of the expiring instrument | That field is checked against the delivered instrument |
| The output of `fills export` booked `-F7` again as `'-F7` | The loader kept the apostrophe that guards against formulas | Refused, with the remedy `--verbatim` |

Comparing every pair of synonyms would refuse ordinary files: `Exec ID` and `Trade ID` differ in most, and so do `mark` and `price`.
Removing the apostrophe silently was rejected, because an ID may start with one.

Tests: `BrokerFileTest.refusesAContradictionInAnyLoader` and four rows of `refusesWhatItCouldMisread`. The cost is one comparison per row of a file with two such columns.

A model tester of this fix defined an instrument in USD with an empty `currency` beside `ccy=EUR`, and booked a row with `action=new` and
`status=Cancelled`. Both are refused now. The second stays accepted in a file that has amendments, where the status may describe a later row.
