# A split did not affect an older row of marks that were loaded before it

**Found by** a model tester of end of day and risk.

**Symptom.** A file with today's `--as-of` dates one row yesterday, and that instrument's split of today is booked afterwards. 400 shares
kept the mark 100 until the next load. The other order is refused.

**Cause.** The loader checked a row's date against the booked splits, but the cluster got one date per version.

**Fix**, under version 3. The loader first uploads the dates that differ from the version's, and the commit stores them in the marks' origins. A split between a row's date
and the version's leaves no mark, so reports name the instrument until a new one is loaded.

| Option, judged by reasoning | Why not |
| --- | --- |
| Convert by the row's date | A vendor may adjust a last price and keep its date, and a UTC timestamp of Sydney's morning has the previous date. Both are right today and would become wrong |
| Dates in each chunk | A full chunk with 192 dates exceeds a history record |
| A new command | Old cuts need it in the history, which released readers could not decode. The dates are a second upload of ordinary chunks |
| Refuse every older row | That refuses each file of last prices |

**Tests.** `ValuationTest.splitBetweenARowsDateAndItsVersionsDateRemovesTheMark` replaces the expected failure, which asked for the conversion.
`MarksTest.rowDatesSurviveRestartsAndBases`.

**Cost.** Such a load takes one more round trip, and up to twice the commands. The dates are no part of a version's identity.

**Fault of the first version.** A model tester's close of 20:00 in New York had UTC timestamps of the next date, and lost its mark. A time in UTC is now read in the
offset of `--as-of` (`ValuationTest.rowInUtcHasTheDateOfTheMarketsOffset`).
That moved daily bars, which are dated midnight UTC, to the previous date, as another model tester found. Midnight now keeps its date (`rowAtMidnightInUtcKeepsItsDate`).

## Midnight as a real time

A third model tester showed that this misdates 20:00 in New York's summer, the end of the extended session. Both forms were reproduced on real processes, with a 2-for-1 split of June 3:

| Rows at `2026-06-03T00:00:00Z` | Result | Now | Test in `ValuationTest` |
| --- | --- | --- | --- |
| All, with `--as-of` at that time | No mark | The mark is converted | `midnightInUtcThatEndsTheVersionsDateIsATimeOnlyIfItEqualsTheAsOfTime` |
| One, among the last trades of the next morning | The old mark on the new quantity: a profit of 10,000 for 0 | No mark, or a refusal | `midnightAmongOtherTimesInUtcIsATime` |

Midnight is now a date only in a column whose UTC times are all midnight, and not if it equals `--as-of`. The first version accepted any earlier time of the version's date,
and a model tester's Tokyo bar of the ex-date, loaded at 22:00 in New York, was divided again. That ambiguous input now gets no mark, or a refusal.
The tester's advice, to convert whenever the written date is after the version's, misses the second form. It would also divide tomorrow's bar a second time if a
script's `--as-of` were a day behind.

**Cost.** A daily bar at midnight among real UTC times loses its mark on its ex-date, if `--as-of` has a negative offset.
A file that has only yesterday's 20:00 prices is identical to today's bars, so `--as-of` decides, as it does for a file without dates.

`rowAtMidnightInUtcKeepsItsDate` fails without its fix. `rowDatesSurviveRestartsAndBases` fails if the row's date is not applied, and if it is not saved.

## Other spellings of a timestamp

The same tester found that with `--as-of`, a time such as `20260602-19:59:00` or `2026-06-03 01:00:00 UTC` silently got the version's date: a profit of 10,000 for 0. Only ISO 8601 was parsed
if the value had a time. Its date now goes through the parser of all other dates (`ValuationTest.timestampInAnotherSpellingKeepsItsDate`).

**Still open**: a value that this parser cannot read, such as a Unix time or `03/02/2026` without `--date-order` (`oldMarkWithAnUnreadableDateDoesNotValueTheNewUnits`). Refusing it was rejected by reasoning:
it stops feeds that are right today, on every day or on each ex-date, and the latter misses a split that is booked afterwards.
A file of several markets also has only the one offset of `--as-of`, and midnight UTC among times with other offsets still counts as a date.
