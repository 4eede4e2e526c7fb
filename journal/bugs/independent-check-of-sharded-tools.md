# An independent check of staged plans and the sharded tools

Two checkers outside the project's test code recorded what clients sent and received on real processes under faults. They found no loss and no
wrong answer. The findings concern actions on millions of rows, and two messages. All runs shared 8 cores of a busy machine, so the times are no benchmarks.

- **The replaying checker** takes only the order of commands from the history, decides each result and row change with its own model of
  `docs/bookings.md`, and compares every answer. It decodes with the release's client library. It was extended by actions on 9,000 holders, submitted
  30 to 500 ms before most faults and during each `eod` and backup.
- **The summing checker** is a pandas model that adds the acknowledged fills up to a position, and applies splits, expiries and reversals. It reads no history.

## Promises

| Promise | Checked by |
| --- | --- |
| An acknowledged booking survives and applies once, in its client's order | Both |
| Each row of cut N is the sum of the bookings up to N, and N has the same bytes later, elsewhere and after a restore | Both |
| A cut is complete or fails | Both, by row counts; no part was altered in transit |
| Reads have a position, never go backwards and include the client's fills | Replaying |
| A minority refuses fills and cuts | Replaying |
| Cuts, reads, streams and snapshots have all of a staged action or none | Both, also with past cuts at the positions around a commit |
| An extract, whole or by slice, has the rows of its cut and trade date; an archive has each booking once | Both; archives by the first |
| `history delete` keeps later cuts and every end of day | Both |
| A backup restores on another number of servers | Both |
| `risk combine` and `risk watch --slices` equal `risk var`; so does the monitor, which reports every change of a limit's status | Summing, and comparison of the reports |
| Published tables have the cut's rows and attributes | Summing, on SeaweedFS and PostgreSQL |
| A takeover keeps the longest log, and a resend completes it | Summing |

## Runs

Each has three voters. A fault is a kill, a pause or an empty disk; the replaying runs add old disks, and the last two of them partitions and corrupt slice files.

| Commit | Topology | Load | Faults | Checked |
| --- | --- | --- | --- | --- |
| 28e3ff3c | 4 shard servers, 8 slices | 562,342 results | 200 s of them | Replaying: 324 cuts, 3 extracts, 1 restore |
| 3bc3b9f6 | 5 servers, 8 slices | 771,420 results, 675 plans | 26 | Replaying: 432 cuts, 8 extracts, 6 deletions, 12 backups, 4 restores |
| 3a578d3a | 3 servers, 32 slices, a learner | 366,906 results, 290 plans | 18 | Replaying: 309 cuts, 5 extracts, 4 deletions, 7 backups, 3 restores |
| a3c1c0f2 | 4 servers, 256 slices, 120,000 holders | 452,000 fills from Python | 23, and a kill of all servers in mid-plan | 61 comparisons. An offline backup of that state, restored on 5 servers; a backup on S3, restored on 3 by 947ad8e6 |
| 3bc3b9f6 | Unsharded, 3 learners that lag differently | 19,730 fills | All voters; then `takeover` and a learner | 9 comparisons. The resend applied the 2,570 missing fills |
| fabc0ca4 | 4 servers, 16 slices, twice | 138,000 fills, 18 large actions, changes of attributes | 13 | 2 monitor answers, 6 reports by slice, 44 limit events; then 48 subscribers without faults |
| 947ad8e6, fabc0ca4 | 3 servers, 2 and 5 million holders | A split, expiries, a reversal, a retirement | A restart of all | One account's rows |

## Findings

| Trigger | Effect | State |
| --- | --- | --- |
| A staged action with 5 or 10 million changes | Every source of the feed was silent for over 700 ms, so the shard servers rotated through the voters. All slices were unavailable for about 14 s, or 22 to 35 s | Fixed in 6438c391. In the repeat with 5 million, none was unavailable, and a read waited 4.5 s |
| An expiry that exceeds the leader's heap | Each leader planned for 20 s, became `memory_full` and resigned: 4 elections | Fixed in 6438c391; the repeat had none |
| The same, after that fix | The refusal follows 6.5 s of copying rows, and the client retries until its timeout. A split that had fitted this heap was refused five times (524 MiB needed, about 440 free), and applied 3 s after the loader had given up | Open |
| `takeover` after its completion | "has 0 learners in --site" | Open |
| The monitor's events | The manual called `snapshot` the first event, but a `status` precedes it, up to 311 positions older | The manual is corrected |
| `ruthven changes` across 5 million changes, with `-Xmx1500m` | `OutOfMemoryError`, because an action is one event | Not repeated with the default heap |

## False alarms

- 179 wrong changes and rejections: the model kept quantities by date only for the instruments of its earlier workload. With that corrected, the same record had none.
- Four cuts by time were one position above the expected one. Those positions have no history record, so the checker knows no time for them, and the rows are the same.
- Three missing limit events in the first seconds of a subscription. The comparison had started at the position of the `status`. That record was not kept; from the `snapshot` on, 48 new subscribers missed none.
- A restored voter ran out of a 400 MB heap, a third of the documented minimum. It started with 640 MB.
- **Wrong guess:** that 10 million changes would never get past the silent feed. They did.

Not covered: power loss, TLS, FIX, Kafka, limited credentials, and more than 5 shard servers under faults.
