# The Spin model of the recovery rules

## Problem

The prototype's search covered rules 1 to 4. The damaged flag, bootstrap and the operator's override were unchecked.

## Abstraction

Channels multiply the state space, so `model/recovery.pml` has none. A response is recorded at its receiver when sent and
survives the sender's restart; a leader's last append stays deliverable after the leader is gone. Incarnation IDs are not
counted either: a restart erases the voter's name from earlier votes and JOIN entries, which is equivalent to a new ID.

The override is modelled as a step that any voter with an intact disk may take at any time. That includes every real
use, even one that reaches only some voters.

## Results

Exhaustive searches with 3 voters and 2 terms, by `model/check`:

| Variant | Entries | Restarts | States | Result |
| --- | --- | --- | --- | --- |
| All rules | 2 | 1 | 435,062 | Holds |
| All rules | 2 | 2 | 6,769,863 | Holds; not in CI |
| All rules, 3 terms | 1 | 1 | 518,215 | Holds; not in CI |
| All rules, 5 voters, 1 term | 1 | 1 | 568,752 | Holds; not in CI |
| All rules | 1 | 3 | 2,464,133 | Holds |
| Any number of empty disks | 1 | 3 | 2,604,674 | Holds: the cluster halts and loses nothing silently |
| From empty disks, with a partial bootstrap | 1 | 1 | 996,488 | Holds |
| Any majority is a quorum, as in plain Raft | 2 | 1 | 44,079 | Counterexample |
| Any undamaged majority is a quorum | 2 | 1 | 32,239 | Counterexample |
| ACTIVE before the JOIN commits | 2 | 1 | 39,356 | Counterexample |
| JOIN without the incarnation | 1 | 2 | 18,398 | Counterexample |
| No damaged flag, any number of empty disks | 1 | 3 | 57,832 | Counterexample |
| Override of a voter with an old disk | 2 | 1 | 34,247 | Counterexample, as rule 7 warns |

No rule needed a change. The bounds are small, and an old disk is a prefix of the current log, so a backup that holds
since-truncated entries is left to the simulator, as are liveness, reads and checkpoints.
