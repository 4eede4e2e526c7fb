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
