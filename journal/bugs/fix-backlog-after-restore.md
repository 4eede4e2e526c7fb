# After a restore, the FIX backlog preceded the lost reports

A model tester of the FIX gateway found it: the log had a sale before its purchase, so cuts showed a short position that never existed.

**Cause.** The gateway rewound its inbound number and booked the backlog at once.

**Fix.** The backlog becomes unbooked before the new history is stored. Holding it until the resend ends was rejected, because the backlog may
be from an earlier sequence, whose lost reports only an operator can load.

**Test.** `StoreOwnershipTest.backlogDoesNotOvertakeTheReportsThatARestoreLost`.

**Cost.** One `--replay` after a restore.
