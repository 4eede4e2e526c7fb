# Can the checks fail?

Passing seeds mean little unless a real bug fails them. `experiments/mutations/run` introduced 18 bugs, one at a time, into
a clone of commit 939c997, and ran the 300 seeds of the build against each. Seeds count from 0.

| Bug | First seed | Failing of 300 | Detected by |
| --- | ---: | ---: | --- |
| A follower acknowledges before `fsync` | 0 | 209 | Disk images: a committed entry is on a minority |
| A vote is sent before `fsync` | 2 | 182 | Disk images: the term is on a minority |
| A recovering voter's vote counts as `ACTIVE` | 7 | 6 | Leader completeness |
| A vote ignores the candidate's log | none | 0 | `RandomizedRaftTest` |
| A minority is a quorum | 0 | 267 | Disk images |
| An earlier term's entry is committed by counting | none | 0 | `ReplicationTest`, scripted |
| A follower commits beyond the matched prefix | 1 | 5 | The replica's own halt on contradiction |
| A read is confirmed by an earlier round | 33 | 2 | A client is told that its position does not exist |
| The log is never synced | 0 | 300 | Disk images |
| A sealed file is not synced | 1 | 225 | An intact disk is marked damaged |
| Block checksums are ignored | 3 | 16 | A replica stops with a corrupt hard state |
| A checkpoint loads without deduplication state | 1 | 257 | Model: a wrong `applied` result |
| A checkpoint loads without pending amendments | 1 | 213 | The replicas' own checksum comparison |
| A rebuilt cut is off by one position | 0 | 242 | A replica crashes (`NullPointerException`) |
| A cut's pages are not copied on write | 1 | 288 | Model: wrong rows in a cut |
| A read skips the read index | 6 | 39 | Final audit: a replica refuses committed history |
| A client forgets its acknowledged position | 1 | 206 | A read lacks the client's own fill |
| A timeout is reported as `rejected` | 1 | 208 | Model: wrong result |

All 18 were detected, 16 of them by the simulator within 34 seeds. The two that it misses:

- The pre-vote also compares logs, so the vote's own comparison probably matters only when a log grows between the two or
  a transfer message is late. I did not trace which of these the bare-core test reaches.
- Committing by counting needs an old entry to reach a majority without the new term's first entry, and then two more
  leader changes. 10,000 seeds of the bare-core test missed it too. Its script was written for that reason, so it is not
  an independent detection.

The two `fsync` bugs of the first rows passed all 300 seeds until the disk image check was added for them (simulator.md).

## Repeated at b47f8ca

The simulator detected 15 within 18 seeds, and `ReplicationTest` two more: committing by counting, and the read confirmed by an
earlier round. **The vote that ignores the candidate's log was no longer detected**, since changes to the election had moved
`RandomizedRaftTest` off that path. A random test that reaches a rule once does not keep covering it. `ElectionTest` now delivers
a transfer message late, and fails with that bug.

## Sharded clusters

The 12 bugs of `sharded-mutations.txt`, at 3e21af1f. Each class was compiled alone in front of the built jars, which is faster than `experiments/mutations/run --sharded`; that script was not run.

| Bug | Failing seeds of 24 | Otherwise detected by |
| --- | ---: | --- |
| Two holders make a position stable | 16 | |
| One slice makes it stable | 13 | |
| A registration keeps the held positions | 6 | |
| A retraction keeps them | 0 | `DurabilityRulesTest` only |
| A copy is removed without three other holders | 0 | `DurabilityRulesTest` only |
| History is deleted above the stable position | 0 | `DurabilityRulesTest` only |
| The log ignores the digests of a file; of a cut | 0; 0 | `ShardScenarioTest` |
| The change digest omits names | 1 | |
| A read ignores the replicas' digests | 1 | |
| The row digest omits quantities | 0 | At first by no scenario: every alteration added or dropped a delta, which the change digest shows. Now `WrongCopyScenarioTest` |
| A watch ignores the leader's digests | 0 | At first by no scenario: the copies' own checks came first. Now `WrongCopyScenarioTest` |

The three rules that only a unit test defends matter after a further loss of disks at that very moment, which 24 seeds do not reach.
