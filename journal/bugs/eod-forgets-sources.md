# `eod` took three kinds of unfinished source as finished

**Found by** the model that wrote `eod-closes-date-of-silent-source.md`, as its limits, and a model tester, as a lead.
In each, `eod` closed the date and the backlog got `date_closed`. All three tests of `UnfinishedSourceTest` failed before the fix.

| Source | Cause | Fix | Test |
| --- | --- | --- | --- |
| It has booked only in closed dates, as after one `--finished-sources` or `--confirm` | Closing removed its last totals | `SourceCatalog` keeps its number | `keepsADateOpenForASourceThatHasBookedOnlyInClosedDates` |
| It stopped while sending new fills beside its backlog | The last booking had the later date by chance | If the later date began first, the source must go on after the earlier date's last booking for 3 s or for more log positions than the dates overlap, or resend the later date | `keepsADateOpenForASourceThatStoppedWhileSendingNewFillsBesideItsBacklog` |
| It stopped during a resend, and the leader was paused or restarted | Only that leader's memory had the duplicates. Two leaders' sequence numbers were also compared as one series | The leader logs a `Resend` when duplicates change a source's date, at most every 100 ms. It has the term | `interruptedResendOutlastsItsLeader` |

`eod` also took "no replica answered" for "no duplicates"; it now fails. The first attempt also logged a `Resend` under versions 1 and 2,
which the simulator's upgrade scenarios caught. It required the 3 s alone, and `SoakTest` failed: its night session precedes the late fills, and its whole
day takes less. The rule was changed, not the test.

| Option, judged by reasoning | Why not |
| --- | --- |
| Keep dates open while a voter is silent or has restarted since the last booking | A cluster that restarts daily would never close a date |
| Forget a source once `--finished-sources` names it | That is the first bug: a source that trades rarely is named on its silent days |
| Read the sources of the earlier end-of-day cuts | A download each, and they can be released |
| Apply a closed date's fill if its source had no booking there | The date's archive and its retirements would no longer be final |

**What no rule can fix.** A source that has never booked, and one that has sent a later date and nothing of its backlog since, leave exactly
the log and the duplicates of a cluster without a backlog. A rule that keeps the date open for them closes no date at all. Their fills get
`date_closed`, and `load fills --rebook-closed-dates` books them. The same holds for a source whose dates were all closed before version 3, and
for a resend that stops together with its leader before the `Resend` commits. `keepsADateOpenForASourceThatHasNeverBooked` is the expected failure.

**Cost.** A discontinued source stays in `--finished-sources`. An unsorted file of two dates delays the closing until its source books again. A
replay of two dates takes two log positions. Version 3 checkpoints have one more section.

**Two gaps, found by model testers.** A duplicate was logged only if no new fill had followed it, so a restart still forgot a resend beside new fills
(`resendBesideNewFillsOutlastsItsLeader`). Such a source now costs up to 10 commands a second. And a manual cancel finished a source without a fill in any open date
(`laterDatedCancelDoesNotFinishASourceWithoutAnOpenFill`).

The paused leader was also reproduced on three processes with `SIGSTOP`; that run fails before the fix and passes after it.

## Shared cases that no longer close a date

The manifests of 72 reproductions were read after a run. Four passed although their date stayed open: `bookings/split-ignores-cancel-of-closed-date`,
`bookings/trade-date-view-misses-split`, `risk-desk/next-day-split-reversal-divides-close` and `lifecycle/late-fills-starve-eod`.
`lifecycle/concurrent-eod-loses-fill` fails in its set-up for that reason. Copies with `--finished-sources`, and `--confirm` for the late fills, close the date,
and all five pass. In `suspected/eod-closes-date-during-load` the open date is the expected result.
