# A split was refused, or exhausted the heap, because of other bookings

**Found by** model testers of bookings.

**Cause.** The scan kept every amendment of every instrument, ran from the first booking of a later date to the end of
the log, and limited reversals too.

**Fix**, under version 3. `DatedChangeReader` keeps amendments for one log position. A split reads only the ranges of
positions that hold bookings of the later dates. A reversal has no limit.

**Tests.** `SplitScanTest`. `SplitHeapTest` measures the live heap during a scan; with the rules of version 2 it fails with
150 bytes per amendment.

**Cost.** Reversing a split reads the history up to its last conversion, and later commands wait meanwhile.
Avoiding that wait needs an index of the history by instrument, or quantities per open date in each row, and both cost every fill.
Expected failure: `StateKnownIssuesTest.lateSplitAndItsReversalReadNoFillsOfOtherInstruments`.
