# Checking the promises of 0.2.0

[fault-checks.md](fault-checks.md) has the method. It did not cover what 0.2.0 adds: change streams, past cuts, incremental
backups, an end of day during faults, and log time that survives a wrong clock.

## Design

| Question | Choice | Reason |
| --- | --- | --- |
| Store a stream's changes? | One 64-bit hash per position | 16 bytes an operation. The hash is linear in the amounts, so the model need not net a correction as the product does |
| Trust `backup`'s own verification? | No: restore the last backup, and compare a cut of it with the model | Each backup builds on the previous one |
| Detect a wrong log time | Compare each cut's time with the recorder's clock, and set a retention period of one day | A step of days would also release cuts that the check downloads again |
| Measure the gap over all clients? | No, for each gateway | One stuck client disappears in the total; see the 15 s below |

## Runs

Each remote run had three 8-core voters and an 8-core recorder, at least 2 ms apart, with mutual TLS and the faults of the
next section. Each also checked one change stream over all operations and one restored backup.

| Commit, seed | Offered rate | Operations | Cuts + refetches | Reads | `eod`, backups, past cuts | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| **215cc4df**, 12100 | 250k/s | 54.1M | 42 + 80 | 139k | 3, 7, 7 | 0 |
| **215cc4df**, 12101 | 50k/s | 11.5M | 44 + 96 | 63k | 7, 8, 8 | 0 |
| d1f91398, 12000 | 250k/s | 53.3M | 40 + 78 | 130k | 4, 7, 7 | 0 |
| d1f91398, 12001 | 50k/s | 11.3M | 43 + 89 | 60k | 7, 7, 8 | 0 |
| Local, 14 faults, a merge of unfinished branches, 11100 | 15k/s | 2.7M | 67 + 110 | 29k | 19, 17, 10 | 0 |
| Local, 11 faults, 402b0b18, 11000 | 15k/s | 1.5M | 37 + 58 | 16k | none | 0 |

Only the local runs had old and empty disks and minority probes. None had five voters or repeated the access control checks.

## Acknowledgement gaps

The longest time between two acknowledgements to any one of 30 gateways, at 215cc4df. Each is one sample on shared virtual
machines. One thread sends for all gateways, so the figures at 250k/s include its backlog.

| Fault | 50k/s | 250k/s |
| --- | --- | --- |
| None, in the first seconds | 36 ms | 215 ms |
| The leader's clock is 30 days ahead, then 3 behind | 27 ms | 54 ms |
| A follower has 10 Mbit/s; has 20 disk operations/s; is paused | 37; 30; 24 ms | 87; 69; 78 ms |
| Leadership transfer | 45 ms | 93 ms |
| The leader is killed | 71 ms | 260 ms |
| The leader loses power | 246 ms | It hit a follower: 69 ms |
| The clients cannot reach the leader | 225 ms | 347 ms |
| The leader is partitioned, and a follower's clock is 5 days ahead | 1.1 s | 1.8 s |
| The leader is paused | 1.0 s | 1.7 s |
| The leader receives nothing from its peers | 0.8 s | 1.9 s |
| The leader has 20 disk operations/s (at d1f91398) | 0.5 s (3.9 s) | 1.4 s (2.8 s) |
| The leader has 10 Mbit/s (at d1f91398) | 0.6 s (6.5 s) | 1.7 s (15 s) |
| All lose power for 2 s | 8.2 s | 19.3 s |

No fix explains the difference between the two commits: it is the spread, with the faults in another order. At d1f91398
the voters resumed after a "power loss", because it left `/dev/shm` intact. The final run deleted the records.

## Simulator

| First seed, count | Commit | Failures |
| --- | --- | --- |
| 5,000,000, 2,000 | 2babd660, with the fix of a hang | 1: a peer requested a file that was still being downloaded, and it was reported as damaged. Fixed |
| 5,100,000, 3,000 | The merge above | 1: the endless repair of a checkpoint that no replica needed. Fixed. 5 were errors of the checks |
| 5,200,000, 2,000 | fd909449 | 3 errors of the checks |
| 5,300,000, 2,000 | 59369da6 | 0 |
| 5,400,000, 4,000 | 215cc4df | 1, open |

The checks had two errors. The model expected to release a past cut that had been refused, and a true damage report counted
as false if a slow sequencer delivered it after the repair.

## Open, all matters of availability

- **Seed 5400596 never recovers.** One voter alone holds the entries from index 9, and then loses its first log segment.
  It takes its log's base as committed, and with the longest log it wins each election by all voters. All then wait for a
  checkpoint that never existed. One bad disk is within the failure model. An empty disk for that voter should end the
  wait, which I did not try. I thought that the fix belonged in the election rules; it is [in the log](lost-log-segment.md).
- **One follower's past stalls delay a failover.** After 5 s of a slow link, a follower extended its election timeout. In the
  next two failovers, 32 and 51 s later, the other follower campaigned after 0.16 s and got its pre-vote 0.7 to 0.8 s later.
- **One gateway had no acknowledgement for 15 s** after the leader's slow link at d1f91398, until the next term. Its retries
  seem to have been duplicates, so my guess is a queue longer than its 2 s timeout while the load caught up. Unconfirmed.
- At 250k/s, a killed leader could not take leadership back 36 s later.
- With later-dated bookings throughout the day, `eod` took about a minute at 25 million operations.

## 100,000 seeds

Seeds 7,000,000 to 7,099,999 ran on the code of d811d5e4, and 15 failed. None reported a wrong answer or a lost fill.

| Seeds | Failure | State |
| --- | --- | --- |
| 7007879, 7090191 | A voter stops with a false contradiction | [Fixed](lost-log-segment.md). It lost its first log segment and takes the uncommitted base as committed, like seed 5400596 |
| 7032605, 7091994 | An index error while reading the log | In the first, a stale block held an intact but shorter batch. The reader now checks indexes and terms |
| 7040006, 7063457, 7085628 | No progress | The same lost segment |
| 7002643, 7070278 | A voter applies an earlier index again | The same stale batches |
| 7016507, 7042459, 7043624, 7065147, 7070715, 7082713 | An intact history file is reported as damaged | An error of the check: the block was corrupted before the file got its name, and a slow sequencer delivered the report after the repair. Reports are now checked against the disk when they are made |
