# `eod` did not report the late fills of an earlier date

**Found by** a model tester of end of day. A fill of D-1 arrived after the pin. It was archived, but the positions lacked it, with
`late_fill_count` 0 and no warning.

**Cause.** Only D's count was compared with the cut's.

**Fix.** Every open date up to D is compared, and a closed one is counted in the history between the cut and the closing.
Test: `EndOfDayJobTest.refusesNoFillOfAnActiveSourceWithoutConfirmation`.

**The same mistake.** After a restore, `eod` compared the cluster with the old extract's cut, so it could close a date without the late fills
of that extract's archive. It now counts the archive (`comparesAnotherClustersArchiveWithItsLateFills`).

**Cost.** One filtered scan of those positions per closed date.
