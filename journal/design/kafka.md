# Kafka connectors

## Problem

Users wrote their own consumer. The obvious one commits an offset after the results, and after a restore it omitted 200,000 fills
without an error: Kafka's offset was ahead of the restored cluster. Earlier prototype measurements: 128,000 to 357,000 fills/s in,
112,000 to 161,000 changes/s out. The goal is 250,000 fills/s each way in one process.

## Where to rewind after a restore

| Option | Verdict |
| --- | --- |
| One history token per offset, and rewind to the start of the topic (the prototype) | A week at 250,000/s is 151 billion records, nearly all of closed dates. Once retention has deleted anything, it cannot tell a gap from none |
| A fill ID as witness of each resume point | `findFill` sees only open dates, and a backup usually follows `eod` |
| Checkpoints in a compacted topic | Exact, but a second topic to create, authorize and read at each rebalance |
| **Up to 32 (offset, position, term) points in the offset's metadata** | Chosen. At most 2 KB of the broker's 4,096 bytes. After 1.2 million commits, a rewind repeats at most 3 times what was lost (`ProgressTest`) |

Wrong guess: that a position and its term identify a history across cluster IDs. They do after a restore, whose first election skips a random
number of terms. They do not in two cases, both found by reading the code before any test:

- Every new cluster starts in term 1, so a cluster rebuilt from nothing "contains" the early points of the old one as soon as it has loaded its
  reference data. `restore` now keeps the first 32 bits of the cluster ID (`ClusterIds`), and points count only within one such lineage. This needs no query
  and no change of state. A cluster restored by an older release counts as unrelated, which only repeats more.
- An offline backup appends a checkpoint in the log's last term, at a position where the old history has another command. Across cluster IDs
  the check therefore asks for the position after the point.

Between the chosen point and the next one, a record may be in the backup under a date that is closed there. Its result is `date_closed`, which
normally stops the partition. Only in that range it is skipped and counted, as the manual procedure resends only open dates. Later records get no exemption.

The publisher cannot take records back. Continuing by default would double the lost fills for each reader that does not know the `rewind` notice, so it needs an option.

## No automatic start offset

Wrong guess: that the topic ID in the metadata reveals a recreated topic. Kafka deletes a group's offsets with the topic, and the test's consumer
reported "no offset" instead. A new group, expired offsets and a recreated topic look the same. A `--from-beginning` flag would stay in a service file and hide
the last two, so the start is a separate command, `kafka init`. The publisher needs none: without a stored position it requires an empty topic.

## What is published

The change stream lacks a booking's action, identity and price. Adding them would change a wire format and enlarge each live book's 15 bytes per fill.
The history query already has them, with parallel decoding, so the publisher reads that, and a record is a line of `fills export`. The cost is polling, every 20 ms when idle.
A cut notice has no checksum: it marks the cut's place in each partition, and the checksum is logged later.

## Assumptions checked in the source of kafka-clients 4.4.0

| Assumption | Where | Consequence |
| --- | --- | --- |
| After a commit times out, only a retry or a close is allowed | `KafkaProducer.commitTransaction` | Any failure ends the session. The next one has a new epoch, so a delayed EndTxn is refused |
| `initTransactions` completes or aborts the predecessor's transaction | Its Javadoc | It precedes the read of the position |
| `committed` waits for pending transactional offsets | `setRequireStable(true)` in `ConsumerCoordinator` and `CommitRequestManager` | The position is an offset, not a record, so no open transaction in the topic can hide it |
| `nextOffsets` has every partition whose position advanced | `ConsumerRecords` | Markers and aborted records are committed past, even without a record |
| With `read_committed`, `endOffsets` is the last stable offset | `KafkaConsumer.endOffsets` | `--until-end` does not wait for an open transaction |
| The JAAS parser quotes the token at which it fails | `JaasConfig` | `password=my secret;` would print `secret`, so that message is replaced |

## Smaller decisions

- A dead letter and its offset share a transaction. Without dead letters a commit is a plain `commitSync`, so a kill leaves no transaction that blocks the partition.
- A revoked partition commits nothing. Its next owner repeats at most 0.5 s of duplicates.
- Kafka's 20 MB of jars are in `lib/kafka`, on the class path of this command only, because each start opens every jar of the class path.
- The broker of the tests is a test dependency of a module of its own, since it brings Scala, Log4j and Jackson 2.

## Speed

`docs/kafka.md` has the rates: at least 350,000 fills/s in and 508,000 out, for one process on 4 or 8 cores.

| Consumer on 4 cores | Fills per process | CPU time per process |
| --- | --- | --- |
| Alone | 4 million | 27.6 to 30.1 s |
| One of four | About 1.1 million, with repeats | 13.3 to 17.7 s |

These two points give about 4.5 µs per fill, and about 10 s per process for start-up and compilation. By that estimate 4 cores allow 890,000 fills/s once warm.
The fixed cost is probably also why four processes were only 1.5 times as fast as one in a run of 7 s, with the rebalances as they joined, which repeated 6 to 15% of the records.
A longer run, which would show the scaling of warm processes, has not been made. The publisher takes 4.7 to 5.0 µs per fill on 4 cores, start-up included.

A profile of the consumer on a busy machine was flat: 66% in parsing (27% Jackson's tree, 14% field lookups, 7% `LocalDate.parse`), 7% in Kafka's poll and 7% in submission.
The publisher spent 56% encoding and 17% in `KafkaProducer.send`. Parsing therefore runs on the common pool, and encoding on the history client's threads.
The lookups no longer build a stream per column, and the last date is reused; neither was timed by itself. A parser of its own for flat objects might halve the consumer's time, but would be a second
definition of a fill's JSON, and the goal is met without it.

## Outages

Checked once by hand with `--timeout 4s`: the broker was paused for 14 s, and then all replicas were stopped for about 15 s, during 800,000 fills. Both commands resumed by themselves,
and the output topic had each fill ID once.
