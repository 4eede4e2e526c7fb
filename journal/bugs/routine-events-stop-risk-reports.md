# Routine events stopped reports or removed the day's profit

**Found by** model testers of the risk desk and of stalls.

| Case or lead | Cause | Fix | Test |
| --- | --- | --- | --- |
| `retirement-fails-every-report`, and marks files by symbol | A retired name looked misspelt | `RetiredInstrumentFinder` reads the retired IDs, and their symbols from the last 10 end-of-day cuts | `ValuationTest.retirementStopsNeitherReportsNorMarks` |
| `reversal-disables-profit-since-eod` | The original was looked up only in open dates | A closed date is scanned once | `ValuationTest.reversalOfABookingOfAClosedDateCountsUnlessItIsAnOpening` |
| `write-error-ends-risk-watch` | Writing the failure threw | The run is printed as failed, and old runs are deleted first | `RiskWatcherTest.continuesAfterARunThatItCannotRecord` |
| `--keep` after a backward clock step | Files were ordered by time alone | The newest run always stays | `RiskWatcherTest.keepsTheNewestRunAfterTheClockWentBack` |
| A failed live book was never replaced | Nothing checked it | The next cut starts another | `RiskWatcherTest.replacesALiveBookThatHasFailed` |

**Rejected.** Ignoring every unknown name: a misspelt override would give a wrong figure. Keeping all retired symbols in
the replicated state: it would grow without bound.

**Cost.** A process that meets an undefined symbol downloads up to 10 end-of-day cuts, again after each retirement.
