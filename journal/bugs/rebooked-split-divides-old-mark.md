# Booking a split again divided a mark that was already in its units

**Found by** a model tester of the remedy in `dates-of-earlier-versions.md`. Release 0.2.0 or 0.1.0 had booked a split and then loaded the mark 50
without a time. After the upgrade, a reversal and a second booking of the split gave the mark 25.

**Cause.** Such a mark has only a log position, which precedes the second split. Only marks with a date were compared with reversed splits.

**Fix**, under version 3. The mark is in the new units if a split of that ex-date was in force at its load. One that was loaded after the reversal
is still divided, so the upgrade does not change it.

**Test.** `MarksTest.rebookedSplitDoesNotDivideAMarkThatWasLoadedInItsUnits`. **Cost.** Not measured.
