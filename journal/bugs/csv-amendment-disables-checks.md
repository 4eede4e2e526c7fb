# One cancel turned off the checks of every row

Found by a model tester of the clients and connectors.

A blotter with `action` and `Status` columns had an order with `Status=Rejected` and one unrelated cancel. The load exited 0 and booked the order.
The previous fix exempted a whole file once it had an amendment, because a fill's status may describe a later row. The check of the signs of sales had the
same exemption, and a cancel with the status `Cancel Rejected` applied.

The exemption is now per row (`AmendmentRows`): an amendment, or a fill that one in the file names by source, date and ID, and only for a status that says no
more than that. Signs are compared among the new fills.

A model tester of this fix applied a cancel with `Cancel Status=Rejected`, whose header counted as a flag, and a correction with `Status=Busted`. Both are refused now, as are the ExecType codes G and H under the opposite action. So are the transaction types 1 and 2; my first attempt at those
compared `getKeyword`, which drops digits. A fill that is marked `Cancelled` and that only a correction names still loads: that is how cancel-and-replace is exported, and the
correction's contents are what the file means.

The first tester's predecessor noted that an export of only purchases was refused, because its own columns might hold sides. An export's quantities are signed, so it loads again.

Tests: nineteen rows of `BrokerFileTest`. The cost is one more pass over a file that has such a status, and memory for its amendments' IDs. A fill whose date is spelled
differently in `original_trade_date` is refused, with the remedy `--ignore-column`.
