# Testing shard servers under faults

The simulator ran only replicas. Shard servers add a second kind of process, a feed, and confirmation by two reports.

| Decision | Alternative | Reason |
| --- | --- | --- |
| Sharded seeds are a second series | Draw the topology in every seed | One more draw changes every existing seed. Seeds 0 to 29 gave identical counters before and after |
| One workload and one model | A workload of supported commands only | Openings, corporate actions, huge fills and reads stay in, so the model also checks that they are refused without effect |
| Alter decoded pages, equally for all recipients | Flip bits | Different errors never agree, so two reports alone would hide a broken digest check |
| An operator restarts what `status` calls damaged | Restart altered servers after the faults | A missed error then stops the cuts, and a false alarm fails the seed |
| End with a cut while each domain is unreachable | Download from each copy | It also shows that the other two copies suffice, within 500 ms |
| Feed chunks of 300 bytes | The production 512 KiB | My first version kept those, and never split a command or ran a scan; see the last two rows below |

## Planted faults

| Change of the product | Failed seeds | Symptom |
| --- | --- | --- |
| No digest check at all | 2 of 24 | Wrong rows in a cut |
| No digest check in the voters | 1 of 24 | The same, through forged marker digests |
| No digest check in the shard server | 0 of 24 | None: the voters refuse the report, and the copy is marked damaged by that |
| No comparison with the confirmed root | 1 of 24 | No cut without one domain |
| A subscription restarts from position 0, and pages are not checked | 17 of 24 | An unaltered copy is damaged |
| An incomplete range survives a failover, with production chunks | 0 of 24 | |
| The same, with chunks of 300 bytes | 2 of 100 | An unaltered copy is damaged |

The unchanged product passed 700 seeds with production chunks and 540 with small ones, after the fix in `journal/bugs/slice-map-before-genesis.md`.
Random seeds did not find `journal/bugs/late-shard-registration.md`.

## Real processes

`bin/check-faults --shards` reuses the history checker. Real-time order follows from two of its checks: an operation lies above every position
that any client had seen before it was sent, and a cut equals the model at its position.

| Cluster | Faults | Operations | Cuts | Downloads of all of one server's copies | Violations |
| --- | --- | --- | --- | --- | --- |
| 3 voters, 6 shard servers, 32 slices | Each of the 22 kinds once | 4,483,903 | 140 | 517 | 0 |
| 3 voters, 1 learner, 4 shard servers, 256 slices | 16 kills, pauses and partitions | 1,240,308 | 133 | 147 | 0 |

Both ran at 10,000 operations/s on an overloaded machine, so their gaps say nothing about speed.

## Not covered

Of the fault scenarios, F52 is covered for cuts (transfers across slices, with delayed servers), and F53 for delayed and idle slices.
F54 to F58 need moves of slices and slice checkpoints, which do not exist. A shard server's disk holds only its identity, so an old disk
equals the current or an empty one.
