# An independent check of release 0.4.0

Checkers outside the project's code recorded what clients sent and received while real processes failed under load. They found no lost fill and no wrong
row. They found three other bugs: a FIX backlog that never drained, a client that never learned the shard servers, and a limited reader that saw too much.
All three are fixed. Two slow recoveries at 1 million fills/s are open.

## Checkers

- **Summing.** Each command is a function of its source and index, so the record needs only every result and position. The checker orders the commands by those
  positions, sums them, and compares 64-bit digests of every answer. It and its cut decoder import only the JDK, and follow `docs/cut-format*.md`.
  The load has skewed fills, 1% cancels, concurrent copies, old and conflicting retries, and splits. The recorder submits through the release's client.
- **Replaying**, from [the previous check](independent-check-of-sharded-tools.md). It takes the order of commands from the history, and decides each result of every kind of booking
  with its own model. It decodes with the release's client library, so it shares that code.
- **Connectors**, in Python. Two FIX sessions and three Kafka partitions send fills, cancels and corrections, while their processes are killed, paused and disconnected.

Planted faults altered a clean record, one at a time. The summing checker found 12 of 12, and the replaying one 9 of 9: a lost, unacknowledged, repeated or reordered fill, a
retry at another position, a wrong row, cut position, cut byte or change, a stale read, a minority's answer, and a foreign account. The decoder refused 12 of 12 damaged files.
No fault was planted in the product or for the connectors' check.

## Promises

| Promise | Source | Checker |
| --- | --- | --- |
| An acknowledged fill survives; a retry is a `duplicate` at its position, and other contents a `conflict` | Guarantees 1 | Both |
| One client's commands apply in its order | Gateway guide | Both |
| Each row of cut N is the sum of the bookings up to N, and a new N is above every position seen | Guarantees 2 | Both |
| Cut N has the same bytes later, from other replicas, after a migration and after a restore | Guarantees 2; migration | Both |
| A cut is complete, in the published format, or fails | Guarantees 3; cut formats | Summing, by hashes and row counts |
| A read shows one position, never goes backwards, and includes the client's fills; a first read includes everyone's | Guarantees 4; reads | Both |
| A minority acknowledges no fill and no cut | Guarantees 5 | Both |
| Cancels, corrections, groups, expiries, reversals and rejections follow their rules | Bookings | Replaying |
| A split is in a cut, read or stream wholly or not at all | Staged plans | Both |
| Streams have each change once; live books, snapshots and past cuts equal the cut | Changes; snapshots; cuts | Both; snapshots by replaying |
| Extracts, archives and backups have the rows of their position; `history delete` keeps later cuts | End of day; storage; retention | Replaying; backups by both |
| Learners give the voters' answers, and a change of the voters loses nothing | Learners; voters | Replaying |
| A migration, also an abandoned one, changes no answer, and running clients continue | Migration | All three |
| FIX reports and Kafka records are booked once and in order; a malformed record is one dead letter | FIX gateway; Kafka | Connectors: each cut is a prefix of each feed |
| The published changes before a cut's record add up to that cut | Kafka | Connectors |
| An `account_reader` sees its accounts and no others, while accounts change desks | Security | Summing |

## Runs

**On separate machines**, virtual with 8 cores each, under TLS and with 256 slices. Each has 3 voters. The summing checker covered every command. The mean rate includes a
ramp of 6 s and all outages. No run had a violation.

| Commit | Shard servers | Commands; rows, in millions | Mean; median per second | Faults | Longest wait of a gateway | Cuts; reads |
| --- | --- | --- | --- | --- | --- | --- |
| a2c75c15 | 6 | 152; 45 | 1,004,000; 1,033,000 | 10: the leader killed and paused, 3 partitions of voters and 1 of a failure domain, a shard server's power loss and pause, an empty disk of each kind | 0.3 s | 72; 15,810 |
| d833e715 | 6 | 148; 45 | 887,000; 1,031,000 | The same, and a leader killed while the emptied voter recovered | 14 s | 64; 11,980 |
| d833e715 | 6 | 76; 35 | 850,000; 1,033,000 | Power loss of a voter, of two shard servers, and of all nine servers | 9.5 s | 29; 5,774 |
| 35b22126 | 3 | 88; 19 | 962,000; 1,004,000 | A kill, a power loss, a partition | 0.2 s | 34; 5,744 |
| 35b22126 | 3 | 78; 19 | 976,000; 1,013,000 | An empty disk; power loss of a voter, then of all voters and two shard servers | 7.5 s | 22; 4,295 |
| 35b22126 | 0, then 3 | 89; 19 | 592,000; 608,000 | A migration in 22 s, during which two voters were killed together | 4.8 s | 46; 11,402 |

**On one machine**, with a proxy on each link. Faults are drawn from kills, reboots, pauses, partitions, slow disks, empty and old disks, corrupt slice files, drains and changes
of the voters. The count includes a few that had no target in their topology. Apart from the false alarms below, only the row marked * had a violation.

| Commit | Topology | Checker | Results | Faults | Cuts |
| --- | --- | --- | --- | --- | --- |
| a2c75c15 | 3 voters | Replaying | 412,386 | 20 | 395 |
| d833e715 | 3 voters, TLS | Replaying | 1,065,538 | 55 | 1,044 |
| d97dabb6 | 3 voters | Replaying | 1,455,295 | 11 | 460 |
| d97dabb6 | 3 voters, TLS | Summing, connectors | 1,421,210 | 6 | 142 |
| a2c75c15 | 5 voters, 2 learners, TLS, 4 voter changes | Replaying | 295,110 | 19 | 146 |
| d833e715 | 5 voters, 3 learners, 6 voter changes | Replaying | 893,002 | 54 | 502 |
| 35b22126 | The same with TLS; and with 2 learners and 4 changes | Replaying | 593,814; 219,359 | 29; 22 | 374; 248 |
| d97dabb6 | 5 voters, 2 learners, TLS | Replaying | 265,298 | 1 | 197 |
| d833e715 | 4 shard servers, a learner, 2 voter changes | Replaying | 866,808 | 62 | 344 |
| d97dabb6 | 4 shard servers, TLS | Summing, connectors | 417,782 | 3 | 94 |
| a2c75c15; 35b22126 | Migration, TLS, a limited reader | Summing, connectors | 429,960; 924,832 | 12; 7 | 71; 137 |
| d833e715 | Migration, abandoned once, TLS, 2 voter changes | Replaying | 641,461 | 33 | 293 |
| 35b22126 | Migration, abandoned once; and with history deleted in each phase | Replaying | 375,958; 475,046 | 8; 18 | 220; 288 |
| 35b22126 | Migration, abandoned twice, 256 slices, a limited reader | Summing | 603,349 | 7 | 107 |
| e74f0eb1 | Release 0.3.0, a rolling upgrade, then migration | Summing | 437,807 | 9 | 71 |
| e74f0eb1; ea0543c2 | Migration with rows near overflow; the first began under version 3 | Replaying | 992,907; 127,956 | 8; 7 | 276; 105 |
| ea0543c2 * | Migration that a voter and a learner miss; then a voter's disk from before it. A limited reader | Summing | 578,889 | 10 | 124 |

The four runs with connectors had 724,475 of their bookings, 99 further faults and 42 cuts. Every run on one machine ended with at least one restored backup, except as noted below.

## Findings

| Class | Trigger | Effect | State |
| --- | --- | --- | --- |
| Slow | Booking one FIX batch takes over 250 ms, as at a round trip of 150 ms | Each backlog file was booked alone, so the lag grew without bound at 100 reports/s | [Fixed](fix-backlog-never-drains.md) in bcc8ba96; the reproduction passes |
| Promise | A running client hears only followers during a migration | It never learned the shard servers, so its reads and cuts failed after `finish`. Clients that shared its configuration failed intermittently | Fixed in bd11c693; the reproduction passes |
| Security | An account leaves an `account_reader`'s desk while a replica relays its read to a shard server | The answer had fills from after the move: once under faults, and in 37 of 36,123 answers when provoked. Unsharded, 0 of 282,000 | Fixed in 559d4329. With accounts that never return to the desk, 15 of 44,903 before and 0 of 36,454 after |
| Slow | At 1 million fills/s, a voter is partitioned for 7 s | It stayed `lagging` for 98 s. When another voter lost its disk meanwhile, fills continued, but reads and cuts failed for 45 s | Open, without a reproduction or a cause. The same machine also downloaded slowly in the next run, though its idle disk and network were normal. With another machine in its place, every partitioned voter caught up within 10 s |
| Slow | All servers lose power at 1 million fills/s | Fills resumed after 10 s, and reads after 37 s, while the gateways sent their backlog | Open; seen once |

## False alarms

- The limited reader saw everything under TLS. The recorder had given it the administrator's `Platform`, which presents the certificate whatever the client's configuration names.
- 62 violations in the run that began under version 3. The model had version 4's rule for a cancel that waits on a correction; with each version's own rule the record had none.
  One of the 62 was a cut by time at a position without a history record, which the checker now accepts, like such gaps in an unsharded history.
- In two TLS runs an unsharded backup was restored as replica 1 after `voter remove 1`, and clients refused its revoked certificate. Those backups are unchecked.
- Four answers with a later fill after the limited reader's fix. The first reproduction moved the account back after 30 ms, which permits its earlier changes again.
- Replicas that were not ready after 90 s, on about 3 cores for 7 replicas. The replaying sequencer had received 7 s of CPU time.
- The first run ended with unanswered back-office commands and an `eod` timeout. Its heaps of 640 MB, below the documented minimum, were `memory_full`. With larger heaps it did not recur.

## Not checked

- More than 20 million rows, 6 shard servers or 3 minutes on separate machines. Those runs had no `eod`, backup, marks, HTTP or connectors.
- Time limits of recovery, other than as observed above. Wrong clocks, full disks, corrupt files on voters, and parts altered in transit.
- Sites, standby learners, `takeover` and `force-quorum`.
- Faults of the Kafka broker, connectors across a restore, FIX 4.2, and TLS on a FIX or Kafka connection.
- Python, risk reports, the monitor, CSV loads, S3 and PostgreSQL.
