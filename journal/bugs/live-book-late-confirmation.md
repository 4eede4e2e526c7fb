# A live book learned no instruments from a cut that was confirmed late

**Found by** `LiveBookScenarioTest.rendersACutWithNewInstrumentsAndThenDownloadsNoRows`, after unrelated changes had altered its schedule. Both followers
were over a second behind, so the first cut was confirmed after the book's pause of 1 s had ended. I did not find out why they lagged in that schedule.

**Cause.** The book takes the scales of new instruments from a cut that differs from its rendering. If it had advanced past that cut, it
ignored them, so the next cut also differed and was downloaded whole. No answer was wrong.

**Fix.** It adopts the scales in either case, which changes no value. Only the replacement of rows needs the book to be at the cut's position. The test is unchanged.
