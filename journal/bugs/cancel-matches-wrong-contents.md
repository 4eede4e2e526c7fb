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

## A later winner hid a superseding correction

A model tester's checker saw a pending cancel of account 2 match a late, losing correction, although a deeper one had been sent before the cancel: 0 for 70.

**Cause.** The chain kept only its current winner, which followed the cancel.

| Option | Result |
| --- | --- |
| Compare a losing correction only if it was sent before the cancel | Dropped by reasoning: after an early cancel, the rows would depend on whether its correction arrives before or after a deeper one |
| Read the winners of earlier revisions | Misses a correction that attached at the same position as a higher one |
| Also store each losing correction as a revision | Chosen. The lookup is exact and needs no new record format |

**Fix**, under version 3. A cancel that matches a losing correction is compared with every stored one. Versions 1 and 2 stored no losing corrections, so each of
their winners counts as sent before the cancel, which then stays pending as it did under those versions.

**Tests.** `CancelOrderTest` has all 120 orders of the case. The simulator's model had the same gap, and now considers all members of the chain.
**Cost.** Up to two more indexed records per losing correction, and up to three lookups per revision when a pending cancel matches one.
