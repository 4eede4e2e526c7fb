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
