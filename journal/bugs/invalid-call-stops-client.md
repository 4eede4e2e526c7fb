# One invalid call stalled or closed a Java client

Found by a model tester of the core.

## Symptom

`readPositions(-1)` stalled the client's fills, `verifyHistory(null)` closed the client, and `readPositions(0)` returned no rows instead of `not_found`.

## Cause

A replica cannot decode a negative ID and closes the connection, which fills share. The null token threw on the event loop. Account 0 encodes the empty query for old replicas.

## Fix

The client answers these reads with `not_found` itself; the replica cannot, because of the empty query. `PendingCalls` turns an exception at the start of any call into the failure of that call.

## Tests

`nullHistoryTokenFailsOnlyItsCall` and `readOfInvalidIdIsNotFoundWithoutRequest` in `SubmissionTest` failed before the fix.

## Cost

None.
