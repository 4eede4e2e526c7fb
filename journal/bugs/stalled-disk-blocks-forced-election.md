# A stalled disk blocked the election after `force-quorum`

**Found by** a model tester of consensus, as a lead that forced members might conflict with [the replacement of a stalled leader](blocked-leader.md). A model reproduced it.

**Symptom.** Five real voters are forced beside their live leader, and nothing commits afterwards. The leader's disk hangs, all links fail for 4 s, and a fill arrives meanwhile.
When the links return, the four healthy voters elect nobody for the 30 s of the test. Without `force-quorum` the next fill takes 1.1 s.

**Cause.** [Forced members wait](forced-majority-ignores-member.md) for every member that responds to their pre-vote. The old leader refused for an entry that it had only in memory,
and did not campaign because of its disk.

**Wrong guesses.** The resignation itself works, although a forced member may ignore its `TimeoutNow`. With a commit stall or a hung leader's disk, and `force-quorum` after a reboot, beside
a live leader or during the stall, the next fill took 0.9 to 3.7 s in eight runs. A hung follower with the longest log blocked nothing in three runs, presumably because it campaigns before its disk timeout.

**Fix.** A voter with a stalled disk sends no refusal to a pre-candidate that has all its durable entries, so it counts as silent after the quorum timeout. It has acknowledged no other entry.
Votes and the grants of pre-votes are unchanged, and the Spin model may start an election at any time, so it is unchanged too. Test: `RecoveryTest.forcedQuorumDoesNotWaitForAnEntryThatAStalledDiskHasNotStored`.

**Rejected.** Granting that pre-vote: the vote would still be refused, and in a bare majority each attempt would skip up to 2^32 terms.

**Cost.** None otherwise, because only forced members read a refusal. They still wait for a stalled voter that alone has a durable entry, which may be acknowledged; `status` names that disk.
