# A split after a reversed expiry invented a position by trade date

**Found by** a model tester's checker. A fill of 668 on D+1, an expiry of D that was reversed under D+2, and a 3-for-2 split of D+1 left -334 in the
positions of D+1. The live row was right.

**Cause.** The expiry closed the fill under D+1, but in the units of D. The split converted that change and not the fill.

**Fix**, under version 3. A closed quantity is in the units of the date under which it is closed, and a reversal keeps each change's units.

**Test.** `TradeDateRulesTest.splitConvertsNoNewUnitsThatAReversedExpiryHadClosed`. It also caught my first draft, which gave the reversal's own entry the
units of its date; a reader takes an entry without an annotation to be in the original's units, so the live row was wrong.

**The tester's small case is unchanged.** 100 shares, an expiry on the ex-date that is reversed a day later, and then a 2-for-1 split leave 100 on the
ex-date. The holding was 200, and the expiry that stands on that date sold 100 and booked the cash for 100. Showing 0 would lose half the value. Reversing the
expiry under its own date removes it from that date.

**Cost.** A reversal records one entry for each change in other units.
