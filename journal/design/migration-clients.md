# Clients across a migration

A client takes the slices of a cut from that cut's root, and moves its reads when a voter refuses one. It keeps no position of the drop, and its
configuration only supplies a first guess. [Migration](migration.md) has the servers' side.

## Cuts

| Option | Outcome |
| --- | --- |
| Put the drop's position into the slice map | A cached unsharded map never learns it, so the root's slice count had to be checked anyway |
| Read the map before each cut | A round trip to the leader per cut for every unsharded cluster, and the drop can still fall between the read and the cut |
| Guess, and start again if the root has another slice count | Chosen. No new request on the usual path. A migration needs two or more slices, so one slice means the voters |

The cost: a download of an earlier cut first asks the shard servers, until the root arrives.

## Live books

| Option | Outcome |
| --- | --- |
| Reload at the drop's event in the feed | Every book would download all rows at one moment, also those that never take a cut. A snapshot just after the drop needs the next option anyway |
| Reload after the first cut with more slices | Chosen. That cut is downloaded whole. The book closes its feed first, so it stays readable and is never beyond the new cut |
| Divide the tables in memory | No download, but a second way to build them, for one use in a cluster's life |

## Partial answers that the change had to prevent

Slices `0-0` mean the whole book before the drop, and a fraction afterwards. Four callers used them for "all": a Java live book's snapshots and reloads, the Python book, the monitor's
first load, and `risk watch --slices 0`. The first three now ask for all, or continue from the cut's own count; the last fails by name.
A summary poll with a stale map would have taken slice 0 of the root for a receipt of one slice.

**Wrong guess.** The design listed `kafka publish` as depending on the topology. It only scans the history, and needed no change.

## The command

`start` and `finish` are separate because the second cannot be undone and ends the reads of release 0.3.0. `configure` takes all first servers at once, since a
configuration with fewer than three failure domains is invalid. The log knows only that a slice checkpoint is stable, so `finish` also waits for three serving copies that are at most a second behind.

`bench` cannot be the load of `bin/check-upgrade --migrate`: that of 0.3.0 takes cuts of format 1, and today's needs an empty cluster of version 4. `MigrationLoad` starts from a cut instead.

## The default format of HTTP

With format 2 as the default of `POST /v1/cuts`, the first example of the Python client of 0.3.0 would fail once the replicas were upgraded: it can neither read that format nor ask for the other.
Its users gained nothing from that. The default is now that of `eod`: format 1, unless the cluster has attributes or shard servers. Today's Python client states in a header that it reads
format 2; a field or a parameter would be refused by a replica of 0.3.0.

## Checks of earlier releases

| Check | Result |
| --- | --- |
| The 56 Python tests of 0.3.0, with its client and its `ruthven`, against today's servers | Pass |
| The shell and Python blocks of its README, HTTP page and risk desk guide; its Java examples with its jar and with today's | Pass |
| `bin/check-upgrade --migrate` from 4d49d120 to 1c46b16b, on a busy machine | The upgrade: 4,954,440 acknowledgements and 76 cuts verified, the longest gap 129 ms. The migration: 1,571,562 fills and 452 reads, cuts and snapshots verified through one abandon and four kills of the leader and a shard server. Twelve cuts keep their bytes, also in a restored backup |
| The `backup` of 0.3.0 | Refuses version 4 by name. That step was missing from the changelog |
| A data directory, a backup and three cuts written by each of 0.1.0, 0.2.0 and 0.3.0: 60,000 fills and amendments, a split, an expiry, two ends of day | Equal cut bytes, rows and exported fills; each resend is a duplicate |
| Each of them migrated, and then given a split, 20,000 fills, an expiry and an end of day that retires rows | The 48,257 rows equal those of an unsharded cluster, and the earlier cuts keep their bytes |
| Value at risk of 0.3.0 and today on one cut of 2,000 accounts | They differ by at most 8e-16 of the value |

## A client that hears no leader

The independent check found that a client of one follower never learned the shard servers: a follower's directory counted only at a higher membership index, which
new shard servers do not raise. Its reads then failed for good after the drop. Such a client also wrote its old directory into a configuration that it shared with others, at each change of a session.
A follower's directory now counts unless it lists fewer servers, and only a new selection or the leader's is written (`DiscoveryTest`).
