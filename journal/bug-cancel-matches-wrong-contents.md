# A cancel applied although the fill did not have what it stated

**Found by** a model tester who checked a record of requests against the promises.

| Showed as | Cause | Fix, under version 3 |
| --- | --- | --- |
| A fill cancelled on D+1 left D's close after a cancel of D with another quantity or account | A cancelled fill accepted every cancel, which was harmless until the earliest cancel decided the date | Such a cancel is compared with the first and the last contents |
| Pending corrections to 50 and then 500, and a pending cancel of 50, gave 0 | A cancel could match any correction that the command attached | Corrections attach first, and one that was superseded before the cancel does not count |

**Tests.** `PendingAmendmentTest`, `BookingModelTest`. **Cost.** A pending correction of a fill with a pending cancel can leave a flat row.

## A second cancel was never compared

**Found by** a model tester of bookings. A cancel with another account and quantity named, by a typo, a fill that was already cancelled. It was
`applied`, so its sender took the intended fill for cancelled.

**Cause.** A cancel discarded the fill's last contents, so only a backdated one was checked.

**Fix**, under version 3. A cancelled chain keeps its highest correction. A pending cancel of another quantity still leaves the list with its fill.
My first fix let one of another account leave too, which a model tester of it found.
Test: `PendingAmendmentTest.furtherCancelMustMatchTheFirstOrLastContents`. **Cost.** One correction more in such a chain's record.

## Not fixed: a later winner hides a superseding correction

A model tester's checker saw a pending cancel of account 2 match a late, losing correction, although a deeper one had been sent before the cancel: 0 for 70.
The chain keeps only its current winner, which followed the cancel. It was found too late for an attempt. An untried fix is to compare a losing correction
only if it was itself sent before the cancel. Expected failure: `StateKnownIssuesTest.pendingCancelMatchesNoCorrectionThatWasSupersededBeforeIt`.
