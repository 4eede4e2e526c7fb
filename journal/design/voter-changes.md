# Changing the voters

Status: implemented; `voter-changes-in-java.md` has the decisions that the model left open. `model/voter-changes.pml` refers to the rules below as V1 to V10. "Rule N" is a rule of
`docs/recovery.md`.

## Problem

Raft's single-voter changes assume that disks never go back in time. Here a voter may return with an old disk, which also
holds an old voter list, and rule 3 lets all voters of a list elect a leader although none is `ACTIVE`. An obsolete list can
therefore elect a leader unless one of its members still has a later entry. The first design had not been checked against that.

## The rules

A list of n voters has the majority n / 2 + 1 and f = (n - 1) / 2, both rounded down.

**V1. The list is in the log.** A `VOTERS` entry holds the whole new list. A replica's list is that of the last such entry in
its log, committed or not, or else that of its checkpoint. It takes effect at the append and is undone by truncation.
- Rule 3 is evaluated over the list of the candidate or leader: a majority of `ACTIVE` voters, or all voters of which a majority
  is undamaged. The entry itself commits under the new list. With 4 voters, 2 undamaged ones are not enough.
- A replica campaigns only if its own list contains it. It must know that list first, so it reads its whole log, as `LastJoins` does.
- A checkpoint holds the list at its index, the additions' incarnations, and all IDs that were ever voters.
  The configuration file supplies a list only to `bootstrap`. An empty disk has no list and does not campaign.

**V2. An entry adds or removes one voter.** A list has 3 to 6 voters. The leader never removes itself; it transfers leadership
first. A replacement is an addition and then a removal. A cluster of one voter refuses changes and grows by a restore.

**V3. One change at a time.** The leader appends a change only if an entry of its own term has committed, and the last change in
its log has committed.

**V4. An addition names an incarnation,** that of a learner which has caught up and durably cleared its damaged flag.
- The entry is that incarnation's `JOIN`, for rules 4 and 10.
- Unlike an ordinary `JOIN`, it counts before it commits. A candidate or leader whose log has the entry counts each response
  of exactly that incarnation as `ACTIVE`, its own included. Otherwise no voter could be added while one of three is dead.
- The voter itself becomes `ACTIVE`, and starts its record of rule 10, only when the entry is committed and durable on its disk.
- After a restart it is an ordinary untrusted voter, and needs an ordinary `JOIN` or a resumption.

**V5. A receiver ignores its own list.** Every replica, also a learner, answers a vote request or an append by the usual rules
of term and log, whether or not its list contains itself or the sender. A learner must therefore persist a term and a vote.
Rule 2 no longer compares lists. A candidate or leader discards responses from outside its own list.

**V6. A leader replicates only to its list.** From the append of a removal, the removed voter gets only committed entries, as a
learner does.

**V7. An ID is never reused** once it has been in a list of the leader's checkpoint or log.

**V8. The guarantee.** No acknowledged entry is lost while at most t replicas have an old, empty or corrupt disk and have not rejoined.
- t starts as f. A removed voter with such a disk never rejoins, so it counts until it is retired. One with an intact disk does not count.
- The append of a change lowers t to the f of the new list, if that is lower, even if the entry is truncated later.
- t rises to f once the last change has committed, every voter is `ACTIVE` and has stored both that change and an entry of the
  leader's term, and every removed voter is retired.

V8 restricts no step of the protocol. `status` should show t, and what keeps it below f. A deposed leader can append a removal that its successor never sees, so
`status` should derive t anew in each term. A replacement by V2 keeps t at 1 for
3 voters and at 2 for 5.

**V9. A removed voter is retired** once its removal has committed and it can never again exchange a message with any replica that
is not retired. Revoking its credential does that only while every such replica has the new registry, and the restore of a whole
machine brings back an old one. Removed voters with old registries also accept each other. So the procedure is to revoke the
credential, and to delete the key and the data directory, also from machine images. Responses in transit are harmless.

**V10. The quorum of all voters counts only incarnations that the candidate knew when it began the election,** both for that election
and for the whole term. A later incarnation counts only as `ACTIVE`. If only the quorum of all voters is available, the replica starts a new election.

### Admission checks

These protect availability. The model omits them, so safety does not depend on them.
- The leader refuses a change unless a majority of each list is `ACTIVE` and responding, counting the new voter.
- The new voter has all hot files and is close to the commit index.
- A change waits for a leadership transfer, and the reverse.

If the new voter restarts before its addition commits while one of three voters is dead, the cluster waits until the dead
voter starts, if necessary on an empty disk. That is two failures among four voters.

The preferred site and the number of reports that confirm a checksum need no rule here. In the model any voter may campaign at any
time, which includes every transfer, and reports belong to the state machine.

## What differs from the first design

| First design | Now | Reason |
| --- | --- | --- |
| Nothing like V10 | V10 | Counterexample 1 |
| No lower limit on the list | At least 3 voters | Counterexample 2 |
| A higher f holds once all voters have stored the addition | They also need an entry of the leader's term | Counterexample 3 |
| Any current learner is promoted, and "counts" | V4 | Counterexample 4 |
| Silent on who receives a removal | V6 | Counterexample 5 |
| An addition needs every voter to have stored the previous change | Dropped | No search needs it. Its purpose was to keep two old disks and a lagging voter from electing under the old list, which V8 already excludes. It would block the replacement of the second of two dead voters |
| A removed voter always counts as an old disk until it is revoked | Only if its disk is bad, but it keeps t from rising | Otherwise three voters would tolerate no bad disk after an automatic replacement, until an operator acts |

Voters are A, B, C and so on, and A leads.

1. **Votes that were never valid at the same time.** D is added and C is removed, which C does not learn. C campaigns in term 2 under
   {A, B, C, D} with D's vote, and B wins term 2 under {A, B, D}. A restarts on an old disk, votes for C and rejoins under B. Then B restarts on
   an old disk and votes for C. At most one disk was old at any time, yet term 2 has two leaders. With V10 all counted incarnations were
   running when the election began, so their old disks count against t together.
2. **One voter becomes three.** All store both additions. A restarts on a disk whose list is {A}, and is a quorum of all voters by itself.
   In general, t must be below the size of every earlier list. That is also why a list has at most 6 voters.
3. **A truncated removal.** Of five voters, A appends the removal of E, which the next leader truncates. That leader commits on A, B and E. All five
   now have the list of five. B returns on an old disk, and A on one that holds the removal. All of {A, B, C, D} elect A.
   A delayed append of the removal to an old disk has the same effect, and is the trace that Spin finds first.
4. **A damaged learner.** D is added with its damaged flag set. Under rule 11 it confirms an entry without storing it, and then its vote
   counts as `ACTIVE`. With one old disk, a candidate that lacks the committed entry wins.
5. **A removal that only its subject has.** A sends the removal of C only to C, and fails. C has the longest log, so it refuses B and D, and it
   does not campaign. Three of four voters run and elect nobody.

### Counterexample 1 needs no change of the list

With a fixed list of five voters, three restarts on old disks during one election give the same result. Three fixed voters are not
affected, because a rejoin needs the candidate. Release 0.3.0 has half of V10: under rule 12, `Leader` does not rely on all voters after
it has seen a restart. `Candidate` ignores restarts, and does not pass them on to `Leader`.

The exposure is small. `Ballot` sends requests for at most 1.5 election timeouts of running time, and a voter must be restored and
rejoin within that time, so the candidate must be paused repeatedly. The trace has two leaders in one term. I did not reproduce it in Java,
and did not search for a continuation that loses an acknowledged entry. `journal/bugs/restart-during-election.md` has the fix.

## Weakened rules

Each has a counterexample, and except for the single voter, the same bounds hold with the rule intact. "States" is the number stored before
the counterexample. Rows marked * are in `model/check --large`.

| Rule | `BUG_` variant | Counterexample | States |
| --- | --- | --- | --- |
| V1 | `ELECTION_BY_INITIAL_LIST` | A, D and E commit; B and C elect | 2,803 |
| V1 | `LIST_SURVIVES_TRUNCATION` | Two lists of three have disjoint majorities | 43,227 |
| V1 | `HALF_DAMAGED` | A removal commits on two voters, both are emptied, and all four elect | 284,991 |
| V2 | `REPLACEMENT_IN_ONE_ENTRY` | A and D commit; B and C elect | 30 |
| V2 | `LEADER_REMOVES_ITSELF` | It counts itself toward a list that lacks it | 125,060 |
| V2 | `FEWER_THAN_THREE_VOTERS` | 2 above | 1,801 |
| V3 | `CONCURRENT_CHANGES` | A, D and E commit both additions; B and C elect | 15 |
| V3 | `CHANGE_BEFORE_COMMIT_IN_TERM` | Leaders of two terms remove different voters, and the earlier one is elected again | 25,054 |
| V4 | `PROMOTION_OF_ANY_INCARNATION` | D returns on an old disk and commits for a deposed leader | 318,989 |
| V4 | `PROMOTION_OF_DAMAGED_LEARNER` * | 4 above | 9,813,674 |
| V4 | `PROMOTION_AFTER_COMMIT` | After one failure nobody can be elected | 65 |
| V5 | `VOTE_BY_OWN_LIST` | The same, because D has not seen its addition | 78 |
| V6 | `APPEND_TO_REMOVED_VOTER` | 5 above | 765 |
| V7 | `REUSED_ID` | A new machine with C's ID completes {A, B, C}, with A old and B lagging | 228,758 |
| V8 | `REMOVAL_ENDS_LOSS` | The removed C and A are old, and B lags | 147,576 |
| V8 | `TOLERANCE_NEVER_FALLS` | Two old disks after five voters have become three | 38,812 |
| V8 | `TOLERANCE_RISES_AT_COMMIT` | Of five voters, A and B are old, and C still has the list of three | 29,079 |
| V8 | `TOLERANCE_IGNORES_TRUNCATED_CHANGE` | 3 above | 59,324 |
| V9 | `TOLERANCE_RISES_BEFORE_RETIREMENT` | All five voters are current, then A and B are old, and the removed C has the list of three | 208,080 |
| V10 | `LATE_INCARNATION_VOTES` | 1 above | 101,751 |
| V10 | `LATE_INCARNATION_ACKNOWLEDGES` * | Three of five voters acknowledge a deposed leader's entry in turn, and it commits | 7,659,732 |

## Searches that hold

Every search starts with A as the leader of term 1. `model/searches.txt` and `model/large-searches.txt` have the exact options.
"Narrowed" means a fixed sequence of changes, faults only after the first changes, only some voters restarting or campaigning, or only the oldest disk.

The standard set is **exhaustive within its bounds** and stores whole states.

| Voters | Entries | Restarts | Campaigns | Variant | States |
| --- | --- | --- | --- | --- | --- |
| 3, 1 learner | 2 | 1 | 1 | With `force-quorum` | 1,011,527 |
| 3, 1 learner | 2 | 0 | 1 | A leader is electable after any one failure | 14,137 |
| 3, 1 learner | 1 | 2 | 1 | Resumption | 571,702 |
| 3, 2 learners | 2 | 0 | 1 | | 24,320 |
| 4 | 2 | 0 | 2 | | 439,979 |
| 4 | 1 | 2 | 1 | Any number of empty disks | 409,597 |
| 3 to 5 | 2 | 2 | 1 | Narrowed | 72,377 |
| 3 to 5, then a replacement | 4 | 2 | 1 | Narrowed | 247,199 |
| 5 to 3 | 2 | 2 | 1 | Narrowed | 178,097 |
| 3, a replacement | 2 | 2 | 1 | Narrowed | 191,070 |
| 3, a replacement | 3 | 2 | 2 | Narrowed | 218,633 |
| 3, 1 learner | 3 | 1 | 1 | Narrowed | 216,667 |
| 5 | 1 | 2 | 2 | Narrowed; disks with a truncated change | 1,732,741 |

The large set also ran to completion, but stores 64-bit hashes, so it is **not strictly exhaustive**: a collision would hide a state.

| Voters | Entries | Restarts | Campaigns | Variant | States |
| --- | --- | --- | --- | --- | --- |
| 3, 1 learner | 2 | 2 | 1 | Resumption and `force-quorum` | 28,988,396 |
| 3, 1 learner | 2 | 2 | 2 | Both campaigns in one term | 26,327,579 |
| 3, 1 learner | 2 | 1 | 2 | | 23,236,871 |
| 3, 1 learner | 2 | 1 | 2 | Narrowed; disks with a truncated change | 8,326,149 |
| 3, 1 learner | 3 | 1 | 1 | | 12,677,780 |
| 3, 1 learner | 2 | 3 | 1 | Any number of empty disks | 19,201,813 |
| 3, a replacement | 3 | 1 | 2 | Narrowed | 6,072,963 |
| 3, two replacements | 5 | 2 | 1 | Narrowed | 6,405,063 |
| 3, 2 learners | 2 | 2 | 1 | | 9,391,556 |
| 3 to 5 | 3 | 2 | 2 | Narrowed | 4,943,786 |
| 4, 2 learners | 2 | 0 | 2 | | 15,086,136 |
| 4 | 2 | 1 | 2 | Narrowed; disks with a truncated change | 16,389,408 |
| 5, a replacement | 2 | 2 | 1 | Narrowed | 13,845,117 |
| 5, fixed | 2 | 3 | 1 | Narrowed | 10,740,186 |
| 5, fixed | 2 | 3 | 2 | Narrowed | 40,528,510 |

The 19 searches of a fixed list have exactly their earlier state counts. The standard set takes 4.6 minutes of CPU time and at most
1.1 GB in each of three processes. It took 3.7 minutes before; storing states without compression saved a third of the time of the one search that I compared.
The large set takes 34 minutes of CPU time.

## Not modelled

- Pre-votes, read indexes, checkpoints and their transfer, and liveness beyond the one check above. A learner starts with an empty log.
- A leader commits only its whole log. The real one also commits an earlier entry under a list that it appended later.
- Rule 12 only as a skip of one term. V10 applies only in the searches with `INITIAL_VOTERS`.
- A move of all original voters, and more than two of: three terms, two old disks, three entries, unscripted changes.
- t is computed from the true state. A leader's view of it is as old as the last responses.

The simulator has to cover these.

## Wrong guesses

- My first model held in every search without V10, because one campaign and two entries leave no room for a rejoin during an election. I found
  counterexample 1 on paper and then chose bounds for it. The same happened with counterexample 3: an old disk was only ever a prefix of the current
  log, until `TRUNCATED_DISKS`. Other errors may lie beyond the bounds.
- I first let a learner keep its damaged flag until its addition committed. The first search with a restart gave counterexample 4.
- Retirement first had to discard the retired voter's votes in transit, and had a counterexample without that. V10 made it unnecessary.
- `CHANGE_BEFORE_COMMIT_IN_TERM` first found nothing: a deposed leader needed two campaigns to reach term 3. A candidate may now skip a term.
- To see that t really reaches 2, I temporarily asserted fewer than two old disks in both standard searches with old disks that grow to five voters. Both failed, as they should.
