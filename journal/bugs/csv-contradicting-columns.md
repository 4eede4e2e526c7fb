# An unread column contradicted the booked row

Found by a model tester of the connectors.

## Symptom

With exit status 0, a cancel was booked as a second purchase, a cover as a sale, pence as pounds, and an order's quantity as its fill's.

## Cause

The checks for sides and currencies mostly ran only if no such column was read. A cancel marker had to be the whole value.
Only the second of several matching headers was compared, and only from a fixed list.

## Fix

`SideCheck` compares an unread side with the row's final sign, however that was stated. The currency check always runs,
and covers the synonym. `CancelMarkers` looks at each word and at flag headers. Executed amounts are found by a header
pattern and compared by value.

Comparing every side word and every cancel word, as proposed, would refuse ordinary files: `Good Till Cancel`, `Contra Side`,
`S` for a stock, and an order's average price beside `LastPx`. Those are exempt. The checks still depend on vocabulary, so a
marker in an unknown language passes.

## Tests

Twelve rows of `BrokerFileTest.refusesWhatItCouldMisread`. Each failed before the fix.

## Cost

A free-text note that mentions a cancel needs `--ignore-column`. Notes with spaces and digits are split into words on every row.

## A list of cancel words was not enough

A model tester of this fix booked cancels marked `TradeCancelled`, `cancel_status=Y`, `150=H` and `ExecTransType=1`, and order
quantities beside `LastQty(32)`, `Filled Amount` and `CumQty`. It also had `Not Cancelled`, `Correction Corp` and `deleted_at=NaT` refused.

`StatusColumns` reverses the burden: under a header that states a status, a value must be known to mean that the row is in effect, so
`Storniert` and `X` are refused without being listed. Applying that to every column of few values was rejected, because order types,
venues and liquidity flags look the same. `ExecutedAmountCheck` uses an inequality for totals: an executed total is never below one fill.

Four leads of the first tester were reproduced and are refused now: sales both with and without a minus sign, `Put/Call=C` without a
strike, `DR` beside unsigned cash, and the ID `1.23457E11`. A column that mixes ISO and day-first dates is read correctly as written, and stays accepted.

The new rows of `BrokerFileTest` failed before the fix. The cost is `--ignore-column` for a status in an unknown vocabulary.

A further model tester booked an unexecuted order, because one list of words served orders and trades: `OrdStatus=New` passed while its code 0
was refused. Order headers now accept only words for an execution. Test: `StatusColumnsTest`.

## Summaries and yields

A model tester of the connectors reported that a file with both an order's summary and its executions booked both, and that a yield was booked as a price.
`LevelOfDetail`, `MultiLegReportingType` and `PriceType` were not checked. `ReportTypeCheck` refuses these rows. A file of only summaries still loads, because it has each
trade once. Tests: three refused and two accepted rows of `BrokerFileTest`.
