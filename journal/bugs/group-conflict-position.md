# A pipelined group's conflict named another member

A model tester of the clients found it. The leader answered from the applied state, which lacked the fill just before the group, so it named the second conflicting
member where the log names the first. Every conflict of a group is now decided by the log, which costs it a position.
Test: `SubmissionResultTest.groupConflictsAtItsFirstMemberThatItsFrameHasBooked`.
