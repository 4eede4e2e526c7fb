# Marks were live or converted against their date

**Found by** a model tester of the risk desk. Shared cases in `risk-desk/`: `undated-correction-becomes-live`,
`undated-close-ignores-evening-split`, `rebooked-split-divides-marks-twice`, `mistyped-year-freezes-live-marks`,
`inexact-split-drops-mark`, `evening-split-drops-closing-mark` and `next-day-split-reversal-divides-close`; and
`under-load/reversals-stall-eod`.

**Symptoms.** Profit was 30,000 or -5,000 instead of 0 around a split. Yesterday's corrected close valued the live book.
A 3-for-1 split removed the mark, and with it the firm's figures and the next day's baseline.

**Cause.** A mark without `--as-of` had no date, so the order of two loads decided its units. The positions by trade date
inverted the cut's conversion, which had dropped inexact quotients, and scanned a whole date for each reversal.

**Fix.** From version 3, every mark has a date: its as-of date, or the UTC date of its load. The date decides. The one
case that it cannot decide, an undated mark of the ex-date that precedes the split's booking, has no mark. The loader asks
for `--as-of` where the file's date or the local date contradicts that default. `UnitRatio` is the one conversion. It
rounds an inexact quotient with 6 guard digits, so the view recovers the loaded mark as the shortest preimage. A feed
whose clock is up to a day ahead supersedes a future-dated version.

**Rejected.** The date alone: `valuation/mark-before-split` loads the previous close after the ex-date, and would have
a profit of 30,000. Refusing undated marks beside any future split: it would stop the feed for all instruments. A query
for the loaded marks: the version may be unloaded when `risk watch` needs the view. Rounding to 18 digits: it widens the
Arrow and Parquet columns.

**Failed attempt.** A date in each origin made checkpoints with long `--base` chains exceed their tested size. A date
that repeats is now omitted.

**Tests.** `MarksTest`, `UnitRatioTest`, `MarksDateCheckTest`, `ValuationTest`, and
`EndOfDayJobTest.readsNoHistoryOfTheDatesOfReversedAdjustments`.

**Cost.** The checkpoint's origins change in version 3. A rounded mark is off by at most 5e-11 per unit. A late split
after undated marks makes reports incomplete until the next mark.

**Fault of the first version.** A model tester loaded a file with today's rows and one row from before its instrument's
ex-date, which took today's units. The loader had kept only the latest date. It now checks each row's date against the
splits (`MarksDateCheckTest.refusesARowFromTheOtherSideOfItsInstrumentsExDate`).
