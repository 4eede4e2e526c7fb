# An expiry left a row with a later opening position open

**Found by** a model tester of the promises, whose checker had to infer the rule; then reproduced in `TradeDateRulesTest`. An opening of 100
and a fill of 5, both dated the day after an expiry that was booked late, stayed at 105. The expiry was `applied`, a second one of that
date changed nothing, and the instrument was `not_retirable` for good.

**Cause.** The expiry assumed that a later opening already includes it, and skipped the whole row. An opening that includes it has
quantity 0, so the skip mattered only where it was wrong.

**Fix**, under version 3. The expiry closes the opening and the row's other bookings under their own dates, like any later-dated booking.

**Test.** `TradeDateRulesTest.expiryClosesARowWithALaterOpeningUnderThatDate`. **Cost.** None; the scan already read these bookings.
