# The FIX gateway ignored tags that contradicted its booking

Found by a model review of the journal.

## Symptom and cause

Forwards of different dates, and one symbol on two exchanges, booked to one instrument. A report with another multiplier or a
quantity in units booked unchecked. Tags 63, 64, 207, 762, 231 and 854 were never read.

## Fix

Adding 63, 64 and 207 to every key would refuse ordinary stock trades, which state them too. They join the key only where they
distinguish: a settlement beyond the spot period, or a second exchange, for which the store remembers the first.

`ReportChecks` compares each fact that the mapper reads with the other standard tags that state it. GrossTradeAmt is the general
check: it exposes a wrong multiplier, quantity unit or price unit whichever tag explains it. `RuthvenIgnoredTags` exempts a tag that
a venue uses in another sense. User-defined tags have no known meaning and are not compared.

A currency forward within seven days had the spot key (`ReportBookerTest.shortForwardLacksTheSpotKey`). A pair now has its date in the
key beyond two weekdays, unless the report calls it regular and has no forward points. An unlabelled spot trade over a holiday is therefore unbooked.

Not detectable: a forward that the report calls regular, and a symbol whose only reported exchange is the wrong one.

## Tests

`contradictingTagIsRefusedUnlessItIsIgnored`, `cancelThatIsAlsoACorrectionIsRefused` and `symbolOnASecondExchangeNeedsItsOwnRow`
in `ReportBookerTest`. `ReportMapperTest` expected an acknowledgement or order cancel with a LastQty to be skipped; it now expects
that only for a LastQty of 0 or with the setting.

## Cost

A venue that puts the execution market in 207, or repeats the last fill in order events, needs `RuthvenIgnoredTags`. One synced write
per batch that has a new instrument with an exchange.
