# `eod` closed a date that was still receiving fills

**Found by** a model review of the journal; a model tester reproduced it as `suspected/eod-closes-date-during-load`.

**Symptom.** `eod` for D exited 0 while a slow load was sending 4,000,000 fills of D-1. In two runs, 509,905 and 70,802
applied. The rest got `date_closed`, permanently.

**Cause.** When a fill arrived during the archive, `DateCloser` froze the date so that the job would terminate. It took
the evidence of an active source as the reason to refuse that source.

**Fix.** Before it pins the cut, and before each attempt to close, the job waits until the control totals of the earlier
dates are unchanged for 3 s. After 60 s it writes the extract, leaves those dates open and names the sources. Only `--confirm` freezes, and only after that wait.

Removing the freeze alone was rejected by reasoning: a close can succeed between two batches of a slow source. Waiting
only before the close would pin a cut that lacks the backlog. Comparing the last booking's log time with the job's clock
would avoid the wait, but depends on two clocks.

**Tests.** `EndOfDayJobTest.refusesNoFillOfAnActiveSourceWithoutConfirmation` and
`writesTheExtractButClosesNothingWhileEarlierDatesAreActive`. In the simulator the interval has no duration.

**Cost.** An `eod` that closes a date takes 3 s longer. No format or protocol changes. A source that is silent for the
interval and the whole archive still looks finished, because sources do not declare the end of a date.

**Two regressions, found by rerunning the earlier cases.** The first version failed after the 60 s, so two late fills a second withheld the
whole extract (`lifecycle/late-fills-starve-eod`). Only the closing is irreversible, so only that is skipped now. And the check of another
cluster's extract refused every such directory (`storage/wrong-history-file-spreads`); it now refuses only one that has more bookings.
