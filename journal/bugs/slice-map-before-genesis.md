# A new cluster answered the slice map before it had one

**Class:** crash. **Found by:** the first sharded simulation, in 38 of 40 seeds.

A shard server that starts before `bootstrap` repeats its query for the slice map. The first leader answers reads as soon as its own
first entry is committed, a few milliseconds before the entry with Genesis, StartSharding and AssignCopy. A query that waited for
the election was therefore answered with the map of an unsharded cluster, and the server exited with "assigns no slice to shard server K".
A cut client could likewise be told that its slices do not exist.

| Option | Result |
| --- | --- |
| The shard server retries on an unsharded map | It would wait forever beside a cluster that really is unsharded, and clients keep the wrong answer |
| **The voters answer `unavailable` until the first Genesis** | Both callers retry that already. 100 of 100 seeds pass |
