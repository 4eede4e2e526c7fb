# Changing the voters: the implementation

`voter-changes.md` has the model-checked rules V1 to V10. This entry has what the model does not say.

## Where a starting replica finds its list

The model reads the list from the log or the checkpoint. The product elects before either is read: a voter with the longest log and a
corrupt checkpoint must be able to win, because nobody else can, and only a leader gets it a new checkpoint.

| Option | Result |
| --- | --- |
| Campaign only once the checkpoint has loaded | That deadlock, and every election after a full restart waits for the load |
| Scan the log on demand, as `LastJoins` does | An asynchronous "unknown" state in every quorum, and a cold read of 1 MiB per JOIN. Still needs the checkpoint |
| **Log recovery keeps the `VOTERS` entries, and the hard state the last committed list** | Synchronous. Costs one hard state write per change |

Compaction runs on another thread than the hard state write, so `SegmentedLog` skips a compaction while such a write is pending. A committed list that is
newer than a damaged log is safe: its candidate loses to every intact voter that stored the entry.

## An empty disk

`voter add` rewrites the configuration, so an empty disk may be configured with {2, 3, 4} while it receives a log that begins under {1, 2, 3}. It would
campaign under a list that its prefix never had. The envelope's hash of the list decides: a sender with a logged list sends 0, and the disk then has no list until
it receives one. Otherwise the hashes are compared as in 0.3.0, so the wire format did not change and a rolling upgrade needs no negotiation.
I first planned to log the first list as a baseline entry. It gains nothing: it can be truncated too, and then the configuration is still the first list.

## Restore

A checkpoint is sealed and identical everywhere, so a restore cannot edit its list, and an empty disk of the new cluster downloads it. An override in the hard
state would miss that disk. Each list therefore names its cluster, and that of another cluster is void.

## From learner to voter

V5 wants a learner to vote before it has seen its addition, but `LearnerNode` has no term and holds only committed entries.

| Option | Result |
| --- | --- |
| Every learner runs a `RaftNode` that its source feeds | Exact, but changes every learner's damaged flag, hard state and contradiction check |
| Restart the process as a voter | Minutes of loading at full size, and V4 counts only the incarnation that caught up |
| Switch in the process, and switch back if the addition is abandoned | The log may then hold uncommitted entries, which a learner treats as a contradiction |
| **Switch in the process, for good** | The leader feeds any connected replica outside its list with committed entries, which V6 allows |

The last option also tells a removed voter of its removal, and keeps it serving reads until its clients have left. The trigger is an incoming consensus connection, so it works
with an old disk and an old configuration. The lower ID used to dial; a lagging voter does not know the higher one, so now the higher dials too, after 200 ms.

A consensus connection can propose any command, so it still needs the role `replica`. Authorizing by the list would break V5. `learner add --can-vote` saves one distribution of the registry.

## Addresses are not in the log

The registry must reach every replica anyway, and the configuration travels with it. In the log, addresses would need a command for each move, would be wrong after a restore, and would defeat
proxies. Each replica instead pushes the list from its log and the addresses from its file. Protocol version 3 was unreleased, so the notice costs no round trip and no probe.

## The number of reports

It is a field of Genesis from version 4 on. A command of its own would have shifted every position. No change leads to or from one voter, so only a restore changes it, and that logs a Genesis.

## What the simulator found

| Seeds of the first 250 | Cause | Fix |
| --- | --- | --- |
| 14 | A learner that switched during a checkpoint download forgot its applied index, and loaded its own older checkpoint | `LearnerProgress` carries the index |
| 1 | After an abandoned addition, the learner's list lacked the new leader, which does not dial it either | A replica without a leader dials the peers of its peers |

After both fixes, 400 further seeds passed. The fault checker then showed that a voter that was removed by the first change while it was down never
learns of it if it has the highest ID: it does not dial, and nobody dials it. Under version 4 it now dials lower IDs after 2 s without a leader.

## Planted defects

Each weakened rule was planted alone in a copy of `consensus`. The randomized test ran 1,000 seeds (300 for the last two rows); it prints the first failing one.

| Rule | Planted | Scripted test that fails | `RandomizedRaftTest` |
| --- | --- | --- | --- |
| V1 | Votes are counted by the first list | Only an unrelated one | Seed 148: a leader lacks a committed entry |
| V1 | The list is unknown at the start | `compactedListIsKnownBeforeTheCheckpointLoads` | Seed 252: no convergence |
| V1 | The list survives truncation | `truncationUndoesChange` | |
| V1 | An empty disk trusts its configuration | `emptyDiskTakesNoListFromItsConfiguration` | |
| V2 | The leader removes itself | `refusesForbiddenChanges` | Seed 416: no convergence |
| V2 | Fewer than three voters | `refusesForbiddenChanges` | |
| V3 | Concurrent changes | `secondChangeWaitsForTheFirst` | |
| V3 | A change before a commit in the term | `newLeaderWithCommittedListAlsoWaits` | |
| V4 | Any incarnation counts | `laterIncarnationOfAddedVoterDoesNotCount` | Seed 310: a leader lacks a committed entry |
| V4 | A damaged learner is added | `damagedLearnerIsNotAdded` | |
| V4 | It counts only after the commit | `replacesDeadVoter` and two more | |
| V5 | Votes by the own list | `learnerVotesWithoutHavingSeenItsAddition` | Seed 500: no convergence |
| V6 | Appends to a removed voter | `removedVoterLearnsItsRemovalOnlyOnceCommitted` | Seed 10: no convergence |
| V7 | A reused ID | `refusesForbiddenChanges` | Seed 252: no convergence |
| V10 | A late incarnation votes | `electionByAllVotersCountsNoIncarnationThatStartedDuringIt` | |
| V10 | A late incarnation acknowledges | `leaderOfTheFirstVotersDoesTheSame` | |
| V1 | Half of the voters are damaged | `halfOfFourVotersUndamagedElectsNobody` | |

The last two survived at first; their tests were written for that reason. Random search finds only 7 of 17, which is why the rules came from the model. The defects were not
planted in the full simulator. The API cannot express a replacement in one entry, and V8 and V9 restrict no step.

## Gaps

The machine was saturated throughout (a load of 60 to 150 on 32 cores), so these bound nothing; a quiet machine has yet to be measured. The limit on the new voter's lag,
100 ms instead of the 500 ms of a transfer's target, came after these runs.

| Longest gap between acknowledgements, ms | Replace the leader | Kill during the addition | Replace a dead voter |
| --- | --- | --- | --- |
| `PromisesTest`, 10,000 operations/s, load about 60 | 64 | 72 | |
| `bin/check-faults`, 10,000 operations/s, load about 115 | 294 | 408 | 1,118 |

The last figure includes the restart of the removed voter. In the simulator no fill takes 50 ms while all three voters are replaced.

## Sites

`LeadershipPolicy` has the decisions that were in `HealthMonitor`, and the preference. Those of `Leader` (stalled disk, replay) stay in `consensus`, which must make them without statuses.
Without a minimum time as the leader, the preference would hand the leadership back to a voter that had just given it up to stop.
`nearest-site.md` has the choice without a preferred site.
