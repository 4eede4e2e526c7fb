# What the simulator reaches

## Problem

The simulator of 0.1.0 covered consensus and a few hundred commands, and the faults that users then found lay elsewhere.
Its only check of progress was that everything completes within 60 s after the faults end.

## Line coverage

JaCoCo 0.8.13 as a Java agent, on `SeedSweep 0 600` and on the module's scenario tests. "Before" is the code just before
this work's additions to the simulator, "after" is 55bd5537; the product grew in between.

| Module | Before: seeds | With scenarios | After: seeds | With scenarios |
| --- | --- | --- | --- | --- |
| `consensus` | 96.0% | 96.7% | 96.7% | 96.9% |
| `history` | 95.1% | 95.6% | 97.3% | 98.3% |
| `state` | 89.3% | 93.9% | 92.7% | 95.6% |
| `protocol` | 86.0% | 88.8% | 87.6% | 90.2% |
| `storage` | 80.6% | 82.3% | 84.3% | 85.0% |
| `eod` | 83.1% | 83.1% | 84.5% | 84.5% |
| `server` | 67.7% | 74.8% | 74.8% | 79.8% |
| `client` | 61.5% | 72.9% | 59.6% | 74.5% |

The simulator replaces the real disk and bypasses the server's packages `process`, `settings`, `warmup` and most of
`security`. Without those, it runs 15,260 of the replica's 16,021 lines, 95.2%. The client's gaps are TLS, configuration
files, name lookups and blocking calls.

| Never reached by 0.1.0 | Now |
| --- | --- |
| Page and directory splits, index fence searches, fragmented answers | `LargeBookScenarioTest`, 60,000 rows |
| Redefined reference data, table queries | Seeds: 2,080 account lists and 1,918 row scans, and each cut's accounts, compared with the model. Only accounts are redefined |
| A checkpoint during a marks upload | Seeds |
| Missing files at start | Seeds: 655 |
| `history_conflict`; forbidden; malformed commands | Seeds: 2,260; 1,491; 1,600 |
| `memory_full` | Seeds: 1,684 |
| A clock jump above 20 s | Seeds: 847 steps of up to 400 days |
| Divergence | `DamageScenarioTest` |
| Backup and restore | `BackupScenarioTest`, after random faults |

The model copies the portfolio for each command, so a large book in every seed would be too slow. Smaller pages for the
simulator would have made constants of the fill path variable. The scenario books groups of 1,000 fills instead.

A fault drew its file uniformly, so it rarely hit a kind with one file. It now draws a subdirectory first. `DamageScenarioTest` also
puts a misdirected, a stale and an unreadable block into each of nine kinds of file.

## What new checks found

Coverage found no fault. Four additions to the seeds did: an upgrade from version 1 (which had 20 fixed seeds), an archive,
a bound on latency under one lasting fault, and the rule that every injected corruption is repaired in the end.

| Fault | Fix |
| --- | --- |
| A leader whose link could not carry its heartbeats stayed for good: at a low rate no entry waits for the send window | The detector also times heartbeat rounds. Neither that nor timing the arrival of entries, my first attempt, helped without the next fix |
| It then could not complete the transfer, and its late heartbeats prevented an election | It steps down if no round is answered within an election timeout |
| Its queue still held 20 s of old entries | Followers count it as silent once its statuses arrive at under half their rate |
| Reads stayed on a follower with a slow link, and returned to a paused one every 2 s | The client leaves a replica after a slow read, and avoids a silent one |
| A shared cut is a `duplicate`, so it was fetched like an old cut: from one replica, with a timeout of 2 s | A duplicate above the client's highest position counts as new |
| A batch admitted under version 1 but applied under version 2 lost its retry's result | Admission pauses for the one commit of the upgrade |
| A superseded version 1 expiry could be reversed once its instrument was retired | Rejected |
| A past cut was reported as released to its creator, whose download had joined an earlier lookup | A request repeats a shared lookup that finds no cut |
| A lagging voter with a corrupt file list could neither repair nor replace it | It installs the peers' checkpoint after 50 retries |
| The only copy of the newest checkpoint was corrupt, and a voter that the quorum needed never tried an older one | It tries each |
| A corrupt catalog block stopped the replica in the checksum audit | The audit retries |
| The scrub missed stale copies of the hard state, and truncated log batches, which the next start reads | It checks both |
| A crash between deleting a file and its checksum table leaked the table | The next checkpoint deletes it |
| A crash during a log repair let segment numbers be used again | The new segment is created before the old ones are moved |
| A voter lost its log and a history file that no peer could write without its vote | It discards that checkpoint for a peer's older one |
| A loading leader told its clients that it retains no results, so a rejected retry ended as unknown | The notice takes the version from the hard state |
| A failed write of a checksum table was reported as damage to its file | The table stays in memory |

The simulator had errors too. Its model lacked the rules for unloaded and restored marks, for marks of retired instruments,
and for the gaps that version 1 leaves in history. A slow link kept its queue after the fault had ended, which I first
blamed on Raft's flow control. A download may rightly report a cut as released if it is retained again meanwhile.

## Sweeps

| Commit | First seed | Seeds run | Failures |
| --- | --- | --- | --- |
| 462a021d | 200,000 and 300,000 | About 47,000 | At least 83 |
| 55bd5537 | 1,000,000 | Nearly 100,000 | At least 22 |
| 3b5e9ac5 | 2,000,000 | Nearly 100,000 | 2 |
| c86d37a0 | 3,000,000 | 100,000 | 2 |
| 9483e523 | 3,000,000 | Nearly 100,000 | 2 |
| **73e26ffd** | 3,000,000 | 100,000 | 0 |

A seed costs about 0.35 s of one core. No failure lost or repeated a fill. Any change of timing gives each seed another
history, and the last fixes changed almost none. So the final row confirms those fixes, while each of the three fresh samples
before it found two failures: another sample would probably find more.

The power-loss check passed 101 losses in two runs at 73e26ffd. Its control run, without log syncs, lost an acknowledged fill.
