# Prices from after a cut gave wrong risk figures

**Found by** model testers of the fixes in `risk-figures-with-status-ok.md`, and the model that wrote them. Related reproductions:
`risk-desk/later-split-in-prices-of-old-cut` and `risk-desk/retired-proxy-loses-splits`. The tests are in `PriceHistoryTest`.

| Symptom, with the status `ok` | Cause | Fix | Test |
| --- | --- | --- | --- |
| Absolute changes were half their size on an old cut | The vendor had adjusted the history for a split that the cut's list lacks | The cut's mark has its units, so it must match the history's last closes. Otherwise the report is `incomplete`, and names `split_adjusted` and `--splits` | `differencesThatAreAdjustedForASplitAfterTheCutKeepTheCutsUnits` |
| A night session's cut took that day's split as a return | Neither the log time nor the open dates tell whether the day had closed | The marks do: the row is dropped if they are closer to the previous one, summed over the holdings | `cutWithANightSessionUsesNoPriceOfThatSessionsDate` |
| A 5% stock dividend of a proxy retired under version 2 was a loss | A split too small to show counted as another column's | `incomplete`, until one row of `--model` names the retired instrument's column | `smallSplitOfARetiredInstrumentNeedsItsColumn` |
| Absolute changes doubled between a split's booking and its ex-date's close | `split_adjusted` `yes` was applied to a split that the vendor had not reached | `incomplete` if the mark shows the old units | `statedAdjustmentDoesNotCoverASplitThatThePricesPrecede` |

The night session's expected failure in `MarketDataTest` asked the dates alone for the answer, which would also drop the close of an
ordinary evening. Its replacement checks the figures of a report, beside `cutAtTheCloseUsesThatClose`.

**Rejected by reasoning.** Asking the cluster for later splits: a price file that was saved before such a split would then be scaled
wrongly. Dropping the row if any one mark is closer to the previous close: two vendors' closes differ, so a large book would always drop it.
Doubting every proxy after every small split of a retired instrument: a routine retirement would stop the reports.

**Limit.** A history that is adjusted for a later split, but cut off at the cut's date or earlier, can look like a real price move.
It is refused only if it reaches the cut's trade date and the mark is further away than any daily change.
`historyThatEndsBeforeTheCutKeepsTheCutsUnits` is the expected failure.

**Cost.** An old intraday cut with absolute changes and a current price file needs one more statement.

## The leads of the risk desk's tester

Four are fixed, with tests, in `risk-figures-with-status-ok.md` (a rewritten price file, cached openings, one of two splits) and
`routine-events-stop-risk-reports.md` (`--keep`). The fifth gives no wrong figure: with weekend prices of one holding, its account is
right, the others are null and the report is `incomplete` (`weekendPricesOfOneHoldingGiveTheOthersNoWrongFigure`). The sixth, the letter
case of `positions --desk`, is a refusal.

## Faults of the first version

A model tester found three. Marks were compared with their proxy's prices, which dropped a falling day's close: ES 300 for 900, a regression
(`marksOfProxiedHoldingsDoNotRemoveTheLastClose`). Current marks of other holdings outvoted a split, so a jump of 20% after a mark now makes
that holding `incomplete` (`jumpAfterOneMarkIsNoReturnAlthoughTheOtherMarksAreCurrent`); a smaller split can still be outvoted. And any `--splits`
file disabled the check of units, although release 0.2.0 asks only for the splits before the cut (`statedListOfSplitsDoesNotOverrideAMarkInOtherUnits`).

## The two remaining cases

Prices alone cannot tell a small split from a price move, but the cluster can. `risk var` now asks it for the splits that were booked after the cut.
They convert nothing, which was the objection above; they only make the checks strict for their columns
(`ValuationTest.smallSplitThatIsBookedAfterTheCutIsNoPriceMove`). That costs one connection per report, or 5 s if the configured cluster is down.

Without a cluster, both former expected failures are now `incomplete`. A history that ends before the cut must be within 20% and its largest daily change of
the mark. That applies only to the multiplier 1, or the reports on a future would stop on the day of a crash (`largeIntradayMoveOfAFutureKeepsItsFigures`).
A jump of 1% counts if the mark is the previous close and no other day moved as much. The price file's modification time was rejected as evidence: a copy
would change a report's status.

**No fix is possible for the rest**: without a cluster and without `--splits`, the same files result from a 10-for-9 split and from a rise of 11%. Refusing
them refuses every offline intraday report. `smallSplitThatNoInputListsKeepsTheCutsUnits` is the expected failure.

The first version applied the two offline rules always, and a model tester lost the firm's figures in `risk watch` at a real fall of 20%. They now apply only
if the cluster was not asked (`ValuationTest.crashOfAShareKeepsItsFiguresIfTheClusterHasNoLaterSplit`). A split that nobody has booked is then a price move, as before.

## `--splits` and the offline rule

A model tester found that a real fall of over 20% made an offline report `incomplete`, and that `--splits`, which its message names, did not help. Reproducing it on real processes
showed a second fault: with `--splits`, `risk var` did not ask the cluster at all. So the crash also stopped a report that had a cluster, and a file that lacked a later
10-for-9 split gave a value at risk of 810 for 900, with the status `ok`.

The cluster is now always asked, and a later split that the file lacks makes the checks strict for its column alone (`ValuationTest.splitsFileHidesNoSplitThatIsBookedAfterTheCut`).
Without a cluster, a file with the column `cut_status` turns the offline rule off (`reportWithoutTheCutsClusterKeepsItsFiguresAfterACrashIfTheSplitsFileCoversLaterSplits`).

| Option, judged by reasoning | Why not |
| --- | --- |
| Undo the offline rule | A history that ends the day before the cut and is adjusted for a later 2-for-1 split would halve the figures again |
| Trust any `--splits` file | The same, for every script of release 0.2.0, whose files could not list later splits |
| Ask every offline report with absolute changes for that statement | It is the only rule that covers a small split, since a cut and its list are written before that split exists. It stops every documented offline report on a future |

**Cost.** `--splits` with a configuration takes one connection, or 5 s if the cluster is down. Without a cluster and that column, a crash still cannot be told from a split, and is `incomplete`.

**Fault of that fix**, found by a model tester. The cluster's answer turned the offline rule off also for a file that lacked a split of the cut itself: 800 for 400. A later split without `cut_status` had
always given 200. The bookings now complete the file and decide which splits the cut has (`bookingsDecideWhichSplitsOfAFileTheCutHas`).
