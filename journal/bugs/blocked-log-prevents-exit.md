# A replica with a blocked standard error never exited

A model tester of the operator's tools found it: `operator/blocked-log-prevents-exit`.

**Cause.** After a fatal error the command prints that error itself, outside the log's queue, and a full pipe blocks that for good.

**Fix.** The process halts with status 1 three seconds after a fatal error. Test: `ServerExitTest`. No cost.
