# A correction of one leg replaced another leg

A model tester of the FIX gateway corrected the second leg of a spread and listed only that leg. The positions +10 and -10 became 0 and -20.

**Cause.** A leg's ID ends in its number within the report, so the only leg listed amended the first.

**Fix.** A cancel or correction with another leg count than its original is unbooked, and so is a correction whose original is unknown.
Matching by instrument was rejected: a correction may change the instrument, and an omitted leg may mean its removal.

**Tests.** `amendmentOfAGroupMustListEveryLeg` and `correctionThatPrecedesItsGroupIsUnbooked` in `ReportBookerTest`.

**Cost.** Two lookups per such amendment. An early correction needs `--replay`.
