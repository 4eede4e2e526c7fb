# Risk reports had wrong figures or inputs with the status `ok`

**Found by** a model tester of the risk desk.

| Case or lead | Cause | Fix | Test |
| --- | --- | --- | --- |
| `later-split-in-prices-of-old-cut`: ES 5,000 for 100 | Scenarios ran past the cut, but its splits did not | Rows after the cut's date are not used | `PriceHistoryTest.ignoresPricesAfterTheCut` |
| `trade-date-view-takes-later-split`: VaR 25 for 100 | The view took the cluster's splits as applied | A split can be `later`: it converts prices, and differences go back to the old units | `ValuationTest.positionsByTradeDateTakeNoLaterSplit` |
| `retired-proxy-loses-splits`: ES 5,000 for 100 | Retirement dropped the splits | The list keeps them, and version 3 the symbol, in the removed split's reason, so the wire is unchanged. Without the symbol, a matching jump asks for `split_adjusted` | `PriceHistoryTest.proxyKeepsTheSplitsOfItsRetiredInstrument` |
| `report-names-checksum-of-unread-prices` | The path was opened again for the checksum | One private copy is hashed and parsed | `PriceHistoryTest.checksumIsThatOfThePricesThatWereParsed` |
| `stale-price-history-has-status-ok` | Only a flag showed it | The status `stale` | `ValuationTest.staleHistoryChangesTheStatus` |
| `duckdb-rounds-widened-parquet` | The type of quantities followed the values | It follows the reference data | `ExportTest.quantitiesOfOneReferenceDataHaveOneType` |
| A price file that is rewritten in place | It was read at once | It must be unchanged for 1 s and during the read | `RiskWatcherTest.neverReportsOnAFileThatIsBeingRewritten` |
| A split after an opening position | The opening's value was cached | Openings are valued again when the splits change | `RiskWatcherTest.convertsEarlierOpeningsWhenASplitIsBooked` |
| A history adjusted for one of two splits | `split_adjusted` covered both | With several splits, `no` skips a large one that the prices lack | `PriceHistoryTest.historyMayBeAdjustedForOnlyOneOfTwoSplits` |

**No wrong figure.** A holding with weekend prices makes the other holdings' rows empty on those days. By the code, each
is then a missing price, so the report is `incomplete`. `PriceHistoryTest.weekendPricesOfOneHoldingGiveTheOthersNoWrongFigure` later confirmed it.

**Rejected.** Leaving later splits out of the view's list: a restatement's prices would show them as returns. Converting
any proxy whose jump matches a retired instrument's split: among thousands of vendor columns, some have their worst day on
that date. `DECIMAL(37, 18)` for all quantities: by its scale, `quantity * mark` would overflow in DuckDB. A failing exit
status for stale prices: the released documents and `valuation/stale-price-history` expect success.

**Still open.** DuckDB rounds a later export to an earlier one's type if an instrument with a `quantity_scale` above 9 was
defined between them, unless the query has `union_by_name`. No file can prevent that.

**Cost.** Market data is copied to `TMPDIR` when it changes. The splits file has a new column, `cut_status`.

**Faults of the first version**, found by a model tester. Letting the prices override `split_adjusted` for any of several
splits erased a real 9% loss on the ex-date of a stock dividend (`statedAdjustmentKeepsARealLossOnAnExDate`). An `eod` after
midnight UTC still used the next day's close (`MarketDataTest`). That remains open for a cut that already has bookings of
that day, because it cannot tell whether the day has closed.
