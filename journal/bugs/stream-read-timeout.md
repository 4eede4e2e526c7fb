# A read that its caller timed out skipped a batch

A model tester of streams found it (`streams/stream-timeout-skips-batch`). After `readBatch().orTimeout(...)`, `getPosition` passed
an undelivered fill and every later read threw.

**Cause.** The caller held the stage that cleared `isReading`. That stage does not run once the caller has completed it, while the
cursor advanced regardless.

**Fix.** The stream keeps its fetch, and hands out a copy. The position advances only if that copy completed with the fetched batch;
otherwise the next read gets the same fetch. Setting the position in a callback was rejected: it must be visible to the caller's
dependent stages, yet must not be set if `complete` loses the race. Test: `ChangeStreamTest.cancelledReadLeavesItsBatchToTheNextRead`.

**Cost.** A paused stream holds its last batch.
