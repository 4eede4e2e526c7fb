# An opening position counted as the day's profit

**Found by** a model tester of the risk desk and end of day: `risk-desk/opening-on-ex-date-counts-as-profit` and
`risk-desk/baseline-reads-other-cluster`.

**Symptom.** `profit_since_eod` was 50,000 and 20,000 instead of 0.

**Cause.** The baseline read an opening in the units of its trade date, but the cluster reads it in those of the day
before. Separately, `risk var` searched for openings in whichever cluster was configured.

**Fix.** The baseline uses the previous day's units. The lookups of splits and openings share one check of the cluster
ID.

**Test.** `ValuationTest.openingOnAnExDateIsNoProfit` and `baselineIsNotReadFromAnotherCluster`.

**Cost.** One more query. A cut from before a restore has no `profit_since_eod` if it needs the history.

## A date that closes between the end of day and the cut

A model tester loaded an opening of D after `eod` for D, and restated D+1. The restated cut follows the closing of D, so its totals omit D, and
the day's profit was 60,000 for 0. The baseline read the history only of dates before D, and offline only after a flag that the manifest
could not have yet. It now reads every date that has closed since, in one scan, except those that the manifest shows as final. Without the cluster such a
report has no `profit_since_eod`. Test: `ValuationTest.lateOpeningIsNoProfitOfTheNextDatesRestatedCut`.
The first version missed a date without fills (`lateOpeningOfADateWithoutFillsIsNoProfit`); after one, the day's profit now needs the cluster.
