# A split does not convert an older row of marks that were loaded before it

**Found by** a model tester of end of day and risk. **It is open.**

**Symptom.** A file with today's `--as-of` dates one row yesterday, and that instrument's split of today is booked afterwards. 400 shares
keep the mark 100 until the next load. The other order is refused.

**Cause.** The loader checks a row's date against the booked splits, but the cluster gets one date per version.

**Options, judged by reasoning; none was built.** A date per mark needs a new command and checksum. Refusing every older row refuses each
file of last prices. Loading them as hidden base versions could make a partial version live.

**Test.** `ValuationTest.splitConvertsAnOlderRowOfMarksThatWereLoadedBeforeIt` is the expected failure.
