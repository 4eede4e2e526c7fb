# A rejected split appeared in the change stream

A model tester of streams found it (`streams/rejected-split-in-stream`): an event with a zero change for each inexact row.

**Cause.** A rejection records the rows that explain it, and `PageEncoder.Changes` wrote the rows of every entry.

**Fix.** It writes only applied entries, which also covers expiries. Test: `ChangeStreamTest.rejectedSplitIsNoEvent`. No cost.
