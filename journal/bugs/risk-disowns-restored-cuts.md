# After a restore, `risk var` took earlier cuts for another cluster's

**Found by** a model tester of the operator's tools, on real processes.

**Symptom.** After a restore that lost nothing, a report on yesterday's cut silently skipped the check of later splits: a value at risk of 6,000 for 12,000, with the status `ok`.
`profit_since_eod` was null, and a retired symbol in `--model` failed the report.

**Cause.** `risk var` compared only cluster IDs, and old cuts keep the old ID.

**Fix.** A retained cut with the old ID proves that the history is common up to its position. A cut beyond that may follow the backup, so it gets no openings from the
cluster. Its later splits are those after the common position that its own list lacks, because the two histories' positions are not comparable. A skipped check prints a message.
Requiring that very cut to be retained, as `eod` does, would miss released cuts and those after the backup.

**The same kind**, found by the model that wrote the fix: the later splits of an instrument that has been retired since were not listed either.

**Tests**, in `ValuationTest`: `restoredClusterListsTheSplitsAfterAnEarlierCut`, `restoredClusterSuppliesTheOpeningsOfACutOnlyIfItHasThatHistory` and `retirementHidesNoSplitThatIsBookedAfterTheCut`.

**Cost.** One more query per report, and the list of retained cuts if the IDs differ. A cluster that retains no cut with the old ID still counts as another one.
