# A new leader answered a resend without an acknowledged cancel

A model tester who read the fix of `resend-overtakes-cancel.md` found it. A client cancelled a fill, waited for the result and
resent the fill across a failover. It got a plain `duplicate`, so `load fills` dropped a rebooking and exited 0.

**Cause.** A new leader announces itself before it has applied the previous term. Its session loop looked the resend up in that older
state. Admission waited for the state to catch up, but kept the early result.

**Fix.** Admission repeats the lookups of a submission that were made before the end of the previous term, or below the client's
watermark. Logging those resends would also be right, but a failover resends every client's backlog.

**Test.** `FailoverScenarioTest.resendToANewLeaderReportsTheCancelThatItsPredecessorAcknowledged`. Killing the leader right after the
cancel did not show the bug; the followers' prepare threads must be stalled too.

**Cost.** The first frames after a failover are looked up twice.
