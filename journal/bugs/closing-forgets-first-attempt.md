# End of day let a partial cancel remove a corrected fill

**Found by** a model tester of bookings as a lead, and reproduced in `CancelOrderTest`. A cancel of 50, dated D, named a fill of 100 of D+1 and was rejected.
The correction to 50 and the resent cancel became pending. After D closed, the fill or its next amendment gave 0 instead of 50.

**Cause.** The order of first attempts came from history records under each amendment's own date, which closing hides. The same cause left a cancel pending that
followed its correction in one group, and rejected a resent cancel that followed a correction of a closed date.

**Fix**, under version 3. `AttemptOrder` compares positions and indexes in a group. The checkpoint holds the first attempt of each pending amendment. A correction
that is dated before its fill leaves its first attempt under the fill's date when it attaches. Only a group from before version 3 is still scanned.

**Tests.** `CancelOrderTest.firstRejectionCountsAfterItsDateHasClosed` and the three after it.

**Cost.** About 6 checkpoint bytes per pending amendment. One indexed record per backdated correction, and per correction that is not its group's first member.

## Two cancels that stayed pending

A model tester of the fix found both, in 3 of 15,000 random chains. Each needs a correction that is dated before its fill, and whose date closes.

| Cause | Fix | Test in `CancelOrderTest` |
| --- | --- | --- |
| A regression: a correction of version 2 superseded the matching one, but counted from the closing, so it did not match either | It counts from the activation of version 3 at the latest | `closedCorrectionOfVersion2PrecedesACancelOfVersion3` |
| A waiting cancel was dropped once the correction that it names had no link | The chain stores that correction's depth, in about one byte | `waitingCancelOfAClosedCorrectionIsTriedAgain` |
