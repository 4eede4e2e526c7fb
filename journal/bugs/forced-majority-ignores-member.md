# A forced majority discarded an entry that another running voter had

**Found by** a model, on rereading [What no rule can fix](forced-corrupt-last-batch.md#what-no-rule-can-fix). I reproduced
it in the consensus tests, not on real processes.

**Symptom.** Of five voters, A, B and C have an acknowledged fill. All lose power, A stays down, and B's disk has lost its last second. The operator forces
B to E. B, D and E elect a leader, which removes the fill from C.

**Cause.** The argument showed that B cannot detect its loss, and concluded that nothing can keep the fill. That holds only if no other running voter has it.

**Fix.** The first election after `force-quorum` needs the pre-vote of every listed member, also of one that refused to be forced, so the most complete log wins.
A member that is silent for the quorum timeout is not waited for. A member that refused now also skips terms if it wins. The rule only delays an election,
which the Spin model may start at any time, so the model is unchanged.

**Rejected.** Letting the command choose the members by their logs: the status does not have the last entry's term, and the logs can change meanwhile.

**Test.** `RecoveryTest.forcedQuorumKeepsAnEntryThatOnlyOneMemberStillHas`, which fails without the fix.

**A gap in the fix.** A model tester of the fixes lost half of 300,000 fills on five real replicas, by resetting the new leader's connections for 0.2 s before its first commit.
A member's silence was measured from the command, although a follower asks nobody, and the rule ended with the first new term for a member that had not restarted. Silence now counts
from the start of each pre-vote, and the rule holds until a later term commits. A transfer, which skips the pre-vote, is ignored meanwhile
(`RecoveryTest.forcedQuorumWaitsForALeaderThatIsInterruptedBeforeItsFirstCommit`).

**A regression of that.** Another model tester ran `force-quorum` beside a live leader. Its followers were forced in the new term, waited for a later one, and ignored every transfer.
A commit in the same term now also ends the rule, and a transfer needs only a committed entry of that term (`RecoveryTest.followersThatAreForcedAfterTheirLeaderReplaceItPromptly`).

**Cost.** A member that stops just after the command delays the election by a second. One with the longest [durable](stalled-disk-blocks-forced-election.md) log that responds but cannot win, for example
with a hung disk, delays it until it is stopped.

## What remains, after a second attempt

**The lost last second.** Now the fill is lost only if no running, undamaged voter has it. The guide uses `force-quorum` for a machine that is lost for good,
and then the fill exists on no disk. I considered two refusals.

| Refusal | Why it keeps no fill |
| --- | --- |
| A write-intent flag in the hard state, cleared when the log is idle | It refuses after every power loss under load, the command's main use. A disk that loses its last second can lose the flag with it |
| Always, after a reboot | The only remedy is an empty replacement for the lost machine, and that quorum of all voters lacks the same fill |

**The exact clone.** The original and the third voter receive nothing from the forced pair, so only a rule that uses time could stop them. A resume record that expires,
with a forced quorum that waits as long, would cover an original that is stopped, but not one that runs. It would also end the promise that a majority of stopped
processes resumes. Further identifiers, such as a disk's serial number, only move the meaning of "exact".

Both lie outside the failure model of the guarantees: an old disk in a forced quorum, and two machines with one replica ID.

A second model reread both arguments and tried two more rules on paper. Probing the original's address fails because the clone has that address. Binding the disk to the boot ID
refuses every rebooted voter, and the remaining remedy, an empty replacement for the third voter, forms the same second cluster beside the running original.
