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

## A second attempt, undone: the contents

A real corrected close equals the old one in nearly every row. So each end of day kept its first 192 marks, and the cluster rejected undated marks that changed
most of them, and at least 8 distinct prices, from the live marks back to that close. Its test passed.

A model tester then showed that plain use sends the same command to the same state: a feed that publishes the official close overnight, a start-of-day load, and the
rollback of a bad tick. All were rejected, cuts kept the tick (13 for 10), and the loader of release 0.1.0 has no `--as-of` to get past it. A check in the new loader
alone would stop the same scripts. That was worse than the bug, whose user can pass `--as-of`, so it was undone.
