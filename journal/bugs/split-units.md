# A split gave a wrong live quantity after an amendment of another date

**Found by** model testers of bookings, load and determinism.

**Cause.** A split finds the quantity in the new units by scanning the dates from its ex-date. An amendment dated before
its fill escaped that scan, and the scan guessed units dates by following IDs. A split also skipped every row with a later
opening, and a second expiry delivered in the units of its own date.

**Fix**, under version 3. Every change has a trade date and a units date that is not later (`DatedChange`). An amendment
counts from its fill's date at the earliest. `DatedChangeReader` takes the units date from the link recorded at the same
position, or from an `EntryAnnotation`, a record without a key that clients never decode. A delivery is in the units of the
instrument's earliest expiry. The scan also reads amendments that version 2 recorded under earlier or closed dates.

**Rejected.** Refusing an amendment dated before its fill is simpler, but refuses the natural bust of a mistyped date, and
leaves the history of version 2 wrong.

**Tests.** `TradeDateRulesTest`, `ArrivalOrderTest`, `BookingModelTest`.

**Cost.** Up to one small record per continuation.

**A gap in the first fix**, reasoned by its author: beyond 10 million commands it skipped the backdated amendments of version 2.
`SplitScanTest.splitFindsADistantBackdatedCancelOfVersion2` got 195 for 200. The scan now reads, without a limit, the positions
where earlier versions logged an earlier date after the first booking from the ex-date on. A refusal would leave the split
unbookable. The range is empty once the dates that had bookings before the upgrade are past.
