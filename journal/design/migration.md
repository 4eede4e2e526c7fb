# Moving a running cluster to shard servers

The voters' checkpoint at `StartMigration` (S) takes the place of a new cluster's empty position 0: each shard server downloads and splits it. At `DropLocalRows` (D)
the voters switch their rules in place, normally without reading a row. [Clients](migration-clients.md) have their own entry.

| Phase | Rules, reads and cuts | Shard servers |
| --- | --- | --- |
| From S | On the voters' rows | Load S, follow the feed, write and report slice checkpoints. They render nothing |
| From D | As in any sharded cluster. The voters rebuild the cuts below D | Serve |

`findShards()` had two meanings, "has copies" and "has no rows". It keeps the second, so code that knows nothing of migrations treats the first phase as unsharded, which is right.
`findCopies()` serves placement, durability and change digests. The topology of a cut follows from its position.

## The first copies

| Option | Verdict |
| --- | --- |
| Log the rows as commands | The history would grow by the whole book |
| The voters write and report slice files at S, as first designed | Needs a new report, a new kind of file on the voters' disks, voters as sources in repair, and a `historyStart` that is not a deletion. It also loads the voters, which are short of memory when someone migrates |
| **Each shard server splits the checkpoint** | One new class. The first slice checkpoint, its confirmation and the stable position are the ordinary ones |

The price is that each server downloads all rows (127 MB for 10 million rows and a million accounts) and decodes all accounts. The book fits one voter, which bounds both.
The source is the file and not a table: the file is identical on all voters, while a table's closed last dates depend on the voter's last restart.
A wrong split cannot go unnoticed, because the first marker compares each slice with the voters' row digest.

## What the rules must know at D

Opening dates, large keys, `hasRows` and highest keys decide which commands are deferred, so they must be equal on all voters. An unsharded voter's own bounds are not.

| Option | Verdict |
| --- | --- |
| Scan at S, log the result, and keep it current until D | Megabytes of commands for 2 million instruments, and hooks on the fills' path in a third mode |
| Build a new `Ledger` at D, as a restart does | 6 to 8 s of CPU time for the book below, with its scan of the rows |
| One logged opening date for all rows | No scan, but one opening with a mistyped year would make every fill read for ever |
| **A logged date, and the exact exceptions** | The exceptions are a function of the rows alone. A voter's own bounds only tell it whether a scan can find any, so they may differ |

The leader logs its latest opening date, capped at the date with the most fills. Any value is correct. It also logs whether an account has a numeric name, which a worker finds out.

CPU time of the drop for 30 million rows and 2 million instruments, on one thread with cold code. These are single runs on a machine with a load of 80 to 200 on 32 cores, so only the ratios count:

| Version | No scan | Every row opened after the logged date |
| --- | --- | --- |
| Exceptions by instrument, in a `HashMap` and then in the catalog | 1.2 s | 39.6 s |
| In an array by instrument index, at most 4,096 in the catalog | 0.6 s | 13.9 s |
| Exceptions by row, at most 16,384; further ones raise the date | 1.1 s | 2.1 s |
| Instruments by index instead of by ID | 0.11 s | 0.54 s |

I had guessed that the scan would be the cost. It was the random lookup of each row's instrument, and then that of each instrument's index.

## Wrong on the way

- The checkpoint was fetched under an alias, so that a shard server's role covers no other checkpoint. A sealed file's footer has its name, so every download failed.
- A server with files of an abandoned migration took them for a rollback, because the log no longer listed their checkpoint. The simulator found it in 2 of the first seeds.
- `backup` asked whether the cluster was sharded before it downloaded the checkpoint. A drop in between would have given a backup without rows. The checkpoint now decides.
- The retention period first searched only the checkpoints up to S. That search skips the file list, so older history would have stayed until the first slice checkpoint expired.
- The first design required no unconfirmed cut and no staged plan at D. Neither is needed: a past cut below D needs the same code as an unconfirmed one, and a checkpoint discards a plan anyway.

## Checks

`MigrationDifferentialTest` migrates a state machine of each version at a random position and compares results, records, rows, row dates and old cuts with one that never migrates.
A second copy restarts at every checkpoint and must write the same bytes. `ReleasedBookMigrationTest` does the like with the released data directories and real servers in the simulator.
`bin/simulate --migration` adds faults.

Two single runs on real processes, with three voters, three shard servers and 20,000 fills/s on 8 cores of an overloaded machine. `bench` verified every acknowledgement and the last cut.

| Book | `start` | `finish` | Longest gap between acknowledgements | Leader changes |
| --- | --- | --- | --- | --- |
| 3 million rows, 300,000 accounts | 32 s | 1.7 s | 209 ms | 0 |
| 10 million rows, a million accounts | 55 s | 2 s | 20 s | 3 or more |

In the second run the voters' heaps of 1.8 GB were full before the migration began, so they refused fills and passed the leadership on. It shows only that such a cluster can still migrate.

One run on separate machines migrated 100 million rows and 10 million accounts under 250,000 fills/s in 90 s, and was verified. Fills stopped for 39.6 s before the drop, and twice for 7 s after it.
The voters' disks of 24 GB were 97% full at the end. The reserve is 1 GiB and twice the last checkpoint, so it fell by 2.5 GB at the drop, which is when the fills resumed; the leader's heap was 3 GB below its limit.
That points to `disk_full`, but no voter logged its condition. They now do. The GC logs also showed that two voters kept the pages of the dropped rows, because free pages returned
to the heap only at `memory_full`. A sharded voter now releases them at once.

### Kafka and FIX across `finish`

Five runs on loopback had three voters, three shard servers, a Kafka broker, `kafka consume`, `kafka publish` and two FIX gateways. The connectors started before `local add-shards`.
Four sources sent about 400 bookings/s in total, 10% of them cancels and 5% corrections: FIX by account name and by an account map, and Kafka by name and by ID.
Twenty accounts were added every 2 to 3 s and traded at once. One split preceded `start`, one fell in the phase `ready`, and one followed `finish`. A quarter of the fills were dated before the ex-date.

| Commit | SIGKILL | Bookings | Published records |
| --- | --- | --- | --- |
| 2591fc2f | None | 12,400 | 14,188 |
| 2591fc2f | The consumer and a gateway during the `finish` command; the leader and the others just after it | 17,720 | 20,169 |
| 2591fc2f | The leader and all connectors within a second after `finish` | 16,020 | 18,438 |
| a2c75c15 and the fix below | The same | 15,660 | 18,091 |
| a2c75c15 and the fix below | The leader, the consumer and a gateway 0.1 s into the `finish` command; the others just after it | 15,660 | 18,000 |

Each run with kills lost the next leader, the consumer and a gateway again about 8 s later. In all five, the last cut equalled an independent model, and there was no dead letter, unbooked report or gap.
The topic had each booking once, in its source's order, and each partition was in log order. Its sums equalled all four cuts, two of them from before `finish`. No connector exited by itself.
The book had only about 3,000 rows and no opening positions, so the drop was short, and no kill is known to have interrupted it.
A first run also amended fills that preceded a split. Those 67 amendments became dead letters or unbooked reports, with `original_before_split_or_expiry` as documented.

### Rollback and `--certificates`

Three voters of 0.3.0 with an external authority were upgraded one at a time under `server.max_state_machine_version=3`, took fills and a cut, and were rolled back one at a time.
The checked row had every load. After a second upgrade activated version 4, release 0.3.0 refused a data directory and left its bytes unchanged.

`shard migrate configure --certificates` had a bug at 2591fc2f. A mistyped third file left the first two certificates registered. The repeated command took them for the remains of an interrupted call
and revoked them, which is permanent, and then refused them as revoked. It now validates every file first, and keeps a registered certificate that is passed again, as do `learner add` and `shard add`.
With the fix, the same cluster migrated with certificates from OpenSSL.
