# A shared cut lacked its requester's earlier fills

Model testers of streams and of exactly-once delivery found it: `streams/shared-cut-lacks-own-fill` and
`exactly-once/shared-cut-lacks-copied-fill`.

**Cause.** A request shared the open entry's cut if its connection had added no bytes to that entry. Copies add none, although
their originals may follow the cut.

**Fix.** Every batch counts at least one byte, and a submission with copies shares no cut. Such a request waits one more commit.

**Test.** Only the two cases; the project has no test of its own yet.
