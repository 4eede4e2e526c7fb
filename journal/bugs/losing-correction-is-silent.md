# The latest correction was applied, and changed nothing

**Found by** a model tester of the loader. A correction without an execution time, with the hexadecimal ID `000A` after `0009`, or naming the fill after
a chain of two, lost by the documented ranking. The load exited with 0 and no notice.

**Cause.** No result told a losing correction from a prevailing one.

| Option | Result |
| --- | --- |
| The last to arrive wins, or a loser is rejected | Positions would depend on arrival order, because a loser's own correction can win |
| A new reason | Clients and history readers of 0.2.0 have the current protocol version, and could not decode it |
| `applied` with `contents_differ` | Chosen. Every release decodes it |

**Fix**, under version 3. The loader names the line and the remedy, and the FIX gateway logs the ID. **Test.** `LoadCommandTest.namesACorrectionThatDoesNotPrevail`.

**Cost.** None. A resend has no reason, because every reloaded file with two successive corrections would get the notice.

A model tester of the fix saw a group's notice blame its first line. It now names the group.

**Not fixed.** A correction that loses while it attaches from the pending list has had its result already, and a reason on the fill's result would blame the
wrong row (`StateKnownIssuesTest.pendingCorrectionThatLosesIsReported`).
