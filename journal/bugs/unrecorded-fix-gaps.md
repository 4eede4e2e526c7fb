# Three kinds of skipped FIX messages left no gap

Found by a model tester of the FIX gateway.

## Symptom

27 of 50, 2 of 3 and 4 of 9 fills were booked, with no gap and nothing unbooked.

## Cause

An unannounced reset was recognized only by a ResendRequest, not by tag 789. A gap fill's own number counted as received. `--next-inbound` overwrote the number without any check.

## Fix

Tag 789 and the ResendRequest share one check. A SequenceReset never counts as received. `--next-inbound` records a gap before it raises the number, or lowers it in an open sequence. A rewind for a resend cannot be told from a reset, so it records one too.

## Tests

`gapFillOfOneMessageIsRecorded`, `logonThatExpectsNumberOneRevealsReset` and `manualResetOrSkipIsRecorded` in `FixSessionTest` failed before the fix.

## Cost

Operators have more gaps to dismiss.
