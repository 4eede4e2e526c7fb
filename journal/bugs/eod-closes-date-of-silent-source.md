# `eod` closed a date whose source was silent or resending

**Found by** a model tester of the earlier fix (`eod-closes-date-during-load.md`). Shared case of the same fault:
`suspected/eod-closes-date-during-load`.

**Symptom.** A gateway was down with a backlog, or was resending duplicates ahead of it. `eod` exited 0, and the backlog got
`date_closed`.

**Cause.** Three seconds without an applied booking counted as the end of a date. Duplicates are not logged, so `eod` did not see them.

**Fix.** `ClosingGuard` closes a date only if the last booking of every source that an open date knows has a later date. The
leader remembers the last duplicate of each date and source (`ResendTracker`, request `GetIntakeStatus`), and these count as
bookings, also in the 3 s wait. Otherwise `eod` closes the dates up to the slowest source, names it and exits 0. Later runs need no
`--confirm` for the dates that it left open. `--finished-sources` is the operator's evidence. Once more than 25 dates, or IDs of a tenth
of the heap, are held, `eod` fails after its extract and names that option.

| Option, judged by reasoning | Why not |
| --- | --- |
| Any later-dated booking as evidence | A night session precedes the late fills of the day, and new fills run beside a replay |
| Refuse at the first silent source | `eod` would fail on every day on which some source does not trade. The first attempt's regression was of this kind |
| Close after some days of silence | Silence again; a long outage would still lose its backlog |
| `--confirm` as the only remedy | A schedule that always passes it protects no source |
| Write the archive of a date that stays open | A reader of all `fills-*.csv.gz` would count that date twice |
| Log the duplicates | `replay-logs-duplicates.md` |

**What seemed unfixable** (`eod-forgets-sources.md` fixes a part). A source with no booking in any open date leaves the same log whether it has a backlog or does not exist.
So does one that sent a later date ahead of its backlog and then stopped. Their fills get `date_closed`, and
`load fills --rebook-closed-dates` books them. `UnfinishedSourceTest.keepsADateOpenForASourceThatHasNeverBooked` is the expected failure.

**Tests.** `UnfinishedSourceTest`. Six tests of `EndOfDayJobTest` and two of `ClosedDateRebookingTest` failed with the fix, because their
source's last booking is a late one. They test other steps, so they now declare that source finished; their assertions are unchanged.

**Cost.** A source that skips a day delays the closing, the archive and the retirements until it trades again, at 5 to 7 bytes of heap per
ID. One new request. A map update per duplicate on the leader; not measured.

**Two regressions, found by a model tester.** A date that stayed open could not be restated once a later `eod` had retired an instrument;
retirements now have the first open date (`dateThatStaysOpenCanBeRestatedAfterARetirement`). An opening position of such a date became the day's
profit when it closed, because the baseline followed only the cut's open dates. It now reads a closed date once
(`ValuationTest.openingOfADateThatClosesAfterTheCutIsNoProfit`).

**Two more, from the same tester.** An administrator's cancel counted as the progress of a source that was down, so only a date with a fill
counts now (`laterDatedCancelDoesNotFinishADate`); a fill that is loaded by hand under that source still does. After a restore, a repeated `eod` closed
a deferred date before the run whose directory held its old archive (`dateThatAnotherClusterLeftOpenIsComparedWithItsLaterArchive`).
