# Desk reads went backwards, and a first read was stale

A model tester of exactly-once delivery found both: `exactly-once/desk-read-goes-backwards` and
`exactly-once/first-read-after-verify-history`.

**Cause.** `QuerySender` ordered only account reads, and let the answer to any query replace the first read's read index.

**Fix.** One predicate defines a position read for both purposes. `ReadTest` has a test of each.

**Cost.** An account read waits for its client's earlier desk read. A client obtains at most one more read index.
