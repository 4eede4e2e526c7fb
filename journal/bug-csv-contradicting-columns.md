# An unread column contradicted the booked row

Found by a model tester of the connectors. Cases: `connectors/cancel-flag-booked-as-fill`, `connectors/short-cover-booked-as-sale`, `connectors/second-currency-column-unchecked`, `connectors/order-quantity-booked`.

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
