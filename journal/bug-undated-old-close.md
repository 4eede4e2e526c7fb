# An old close without a date became the live marks

**Found by** a model tester of the risk desk; `risk-desk/undated-correction-becomes-live` is the variant with a date column.

**Cause.** Without `--as-of` or a date column, marks count as observed now, as documented.

**Partial fix.** `load marks` asks for `--as-of` if the version or the file is named after an ended trade date and later marks are live.
Test: `ValuationTest.undatedMarksThatAreNamedAfterAnEndedDateReplaceNoLaterMarks`. It costs one query for such a name.

**No fix is possible for the rest.** `load marks marks.csv --marks-version v3` with an old close is the same command, file and cluster state as
with current prices that have returned to that level. `oldCloseWithoutAnyDateReplacesNoLaterMarks` is the expected failure.

| Option, judged by reasoning | Why not |
| --- | --- |
| Always require `--as-of` | It breaks every feed that follows the released documents |
| Require it while the live version has one, or if `--base` is not live | The documented ticks, undated and based on a dated close, are exactly that |
| The file's modification time | A corrected close is a new file |

## A second attempt: the contents

The argument above holds for one price, but a real corrected close equals the old one in nearly every row. Under version 3 each end of day keeps the first
chunk of its marks (`CloseSamples`). Undated marks that change most of it, and at least 8 distinct prices, from the live marks back to that close are
rejected, from any client. Comparing whole versions would fail after 16 ticks, which unload the close. The reason is the existing
`original_date_required`, because clients of release 0.2.0 cannot decode a new one.
Test: `ValuationTest.undatedCorrectionOfAWholeCloseReplacesNoLaterMarks`. Cost: up to 25 KB per checkpoint, and 40 chunks decoded per undated load; not timed.

What remains is a book of fewer than 8 prices, and a correction that lists only its changes over `--base`. That is the documented command for a tick.
