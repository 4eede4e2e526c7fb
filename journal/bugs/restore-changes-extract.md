# After a restore, `eod` replaced a correct extract by a wrong one

**Found by** a model tester of the operator's tools, with three scripts. Each `eod` exited 0. The tests are in `RestoredExtractTest`.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A restated extract went back to revision 1: a profit of 9,100 for 10 | The backup's pin was taken without a look at the revision. 0.2.0 refused this; `extract-after-restore.md` broke it | Refused without `--restate` | `revisionOfTheBackupReplacesNoRestatement` |
| A late fill hid a lost adjustment | Counts were summed over the sources | Compared per source | `lateFillOffsetsNoMissingBookingOfAnotherSource` |
| A complete resend gave -200 shares for 0 | A cancel that a split had rejected now preceded the split, and its adjustment was resent too. The guide gave no order | `RestoreCheck` compares the positions by trade date, and names the rows. The guide asks for the original order | `resendWithOtherResultsReplacesNoExtract` |

**Wrong guess.** The earlier guard assumed that a resend can only lack bookings. Here it had one more.

**Rejected.** A fixed order of sources: gateways first breaks the cancel, and the back office first lets an expiry precede its fills.
The original order is lost with the log, so a date without an extract has no check.

**Faults of the first version**, found by a model tester of the fix:

| Fault | Fix | Test |
| --- | --- | --- |
| It compared after the pin, which I had judged harmless. The next `eod` took that pin for a completed run, and closed the incomplete date | An ordinary cut is compared first | `refusedRunLetsNoLaterOneCloseItsDate` |
| It compared only rows, so marks that were loaded again without `--as-of` doubled | Marks, rates and definitions are compared too | `otherMarksUnderTheSameNameReplaceNoExtract` |
| A restated extract follows the retirements, so it differed from a complete resend | Cash differences that cancel out with the cash instrument's are omitted | `retirementBeforeARestatementIsNoDifference` |

**Cost.** After a restore, late fills and later changes of definitions also need `--restate`. `eod` takes one more cut, and reads the later-dated history three times.
