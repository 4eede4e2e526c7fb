# Loading a large checkpoint

## Problem

A restart took 0.57 s per million rows in earlier measurements of 0.3.0, 70% of it in one serial scan that rebuilt the overflow
bounds, `hasRows` and the opening date of each instrument. With a million instruments that is about five dependent cache misses per
row. The rest inserted each row by a search, although a checkpoint is sorted.

## Changes

| Change | How |
| --- | --- |
| Each shard's worker scans its rows | Into `RestoredRows`. A prefetched flat table tells whether a row adds anything to its instrument. Magnitudes up to 2^52 are all taken as 2^52, which is valid because a bound never decides a result |
| Ascending rows are appended | `PositionTable.appendRows` needs no search and shifts no offsets, and prefetches the heads of the instrument index |
| The account index is built in bulk | From the catalog's keys, without decoding or splitting pages, while the workers scan |

Storing the bounds in the checkpoint was rejected. They differ between replicas, so canonical ones would need the same scan at every
checkpoint, and versions 1 to 3 would still need it at a load. No byte of a checkpoint changes.

## Measurements

`benchmarks/apply/RestartBenchmark.java`: 50 million opening positions, 5 million accounts, a million uniform instruments, 3 shards,
644 MB, a cold JVM. Three alternating runs on a 32-core machine with a load average of 50 to 70, so all times are high. They leave out the
log, the ID index and the replay.

| Seconds | Before | After |
| --- | --- | --- |
| Reading and verifying the file alone | 1.2, 0.7, 0.7 | 1.9, 1.0, 0.9 |
| Decoding the catalogs | 1.1, 1.1, 0.9 | 1.1, 1.2, 1.0 |
| Rows and tables | 46.3, 49.1, 32.2 | 7.1, 7.2, 5.8 |
| **Load** | **47.4, 50.2, 33.2** | **8.3, 8.4, 6.7** |

With 10 million accounts and no rows, which resembles a sharded voter, a load takes 4.1, 3.4 and 3.8 s instead of 10.6, 9.0 and 11.7.

The three changes were not timed separately. My first scan looked up every row in `KeyIndexer`, with a prefetch, and took 6.7 s of
the workers' samples; with the flat table it takes 3.9 s, a third of that for each instrument's first lookup in each shard.

## What stands in the way

The limit is the read, about 1 s, so the load is still 7 times above it. Of 11 s of the workers' samples, 3.1 are the instrument
index, 3.9 the scan and 1.9 the encoding of rows that were just decoded. The loading thread adds 1 s for the catalogs, which precede
the rows in the file. Next steps would be to build the instrument index after the replica serves, to copy encoded rows into pages, and
to load with more threads than there are shards.
