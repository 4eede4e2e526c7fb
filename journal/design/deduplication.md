# Exact deduplication of a billion IDs

Later changes to the entry size, to loading and for counter IDs are in [id-index-at-scale.md](id-index-at-scale.md).

## Problem

Every fill needs an exact answer to "has this identity been applied?", over a billion opaque IDs, in 8 bytes of memory
each, on the sequencer, without a stall. 99% of the answers are no. The ID itself cannot be in memory, but it is already
on disk in the fill history, so memory only has to say "no" or "look in this block".

## Designs

`experiments/deduplication/run DESIGN COUNT` at commit 169e5c1: idle 32-core machine, one thread, batches of 128, random
128-bit IDs, 1% recent retries, every answer checked. Ranges of three runs.

| Design | IDs | ns per fill | Second, last tenth | Slowest batch | Resident B/ID | Disk B/ID |
| --- | --- | --- | --- | --- | --- | --- |
| Fingerprints into the history (chosen) | 50 M | 184 to 185 | 160 to 166, 189 to 209 | 6 to 30 ms | 20 to 23 | 60.3 with history |
| Sorted runs with Bloom filters | 50 M | 253 to 268 | 177 to 205, 309 to 335 | 21 to 29 ms | 30 to 31 | 13.6 |
| In-memory table of 128-bit keys | 50 M | 87 to 127 | 70 to 81, 103 to 110 | 354 to 2,395 ms | 47 | 0 |
| RocksDB | 5 M | 4,800 to 5,047 | 3,876 to 4,417, 4,995 to 5,293 | 3 to 8 ms | 40 to 44 | 52.6 |

Only the first and last rows store the fill's contents. At this size resident memory is mostly caches and memtables.
Sorted runs pay one cache miss per run (6 here, 120 at a billion unless they are merged on disk beside the log's sync)
and already read the disk 2,000 times for absent keys. The in-memory table is the speed limit, and fails on memory and
on its resize.

Two designs were rejected on paper. A chain of growing fingerprint tables leaves its newest table empty at first, so 8
bytes allow a growth factor of only 1.4: 12 tables and 12 cache misses at a billion. Extendible hashing runs at half
load after a round of splits, about 14 bytes per ID.

The chosen design keeps one packed table and copies all of it at every merge. That sounds wasteful, but the copy is
`System.arraycopy` between insertion points, on a worker, and a probe never has more than one table to visit. Entries
stay at 6 bytes because each doubling moves one fingerprint bit into the bucket number and adds one to the block number.

## A billion keys

`index-only 1000000000`, one run on a machine that was busy with other builds, so times are rough. It has no files and
no history cache, which adds 0.27 B/ID.

| Keys | Index B/ID | Resident B/ID | Batch p50 / p99, us | Sustained million/s |
| --- | --- | --- | --- | --- |
| 100 M | 7.97 | 9.98 | 24 / 83 | 4.8 |
| 500 M | 6.81 | 7.52 | 32 / 103 | 2.4 |
| 1,000 M | 6.68 | 7.11 | 37 / 108 | 1.8 |

There were 1,656 false positives in all; theory gives 1,776. The merge limits the sustained rate, to seven times the peak
at a billion. Loading the index of 50 M IDs took 1.1 to 2.0 s on the idle machine, so restart time does grow with the
IDs retained.

## What was tried

These figures are from the busy machine too.

- **The estimate of 35 ns per probe and insert was wrong by a factor of four.** An overlapped random load costs 12 to 15
  ns on this virtual machine, a mispredicted branch about 13 ns, and a probe has two to three of the first.
- **PolymurHash**, chosen first for its proven collision bound, took 31 ns per key on JDK 17; komihash takes 9 and XXH3
  10. Komihash has no such proof, but its seed is secret and a collision only costs a read.
- **A Bloom filter in each directory slot**, with addresses computed in a separate pass, cut prefetch from 213 to 114 ns
  and the probe from 155 to 106 ns at 40 M keys. 16% of absent keys pass it. It costs 0.25 to 0.5 B/ID. The two changes
  were not measured separately.
- **Finishing the probe in the prefetch pass** and caching the answer moved the time without removing it: 118 to 140 ns
  against 106 to 153. Reverted.
- **An 8 MiB memtable** instead of 32 MiB made probes no faster and doubled the merge cost.
- **Discarding surplus memtables** left 8.68 B/ID resident at 700 M keys. Reusing them, with the heap settings below,
  gave 7.54.
- **G1 stalls when the heap grows.** Past 45% of the initial heap, nearly every 8 MiB array started a marking cycle, and
  one heap expansion paused for 615 ms. The first long run had a 1.8 s batch. With the initial heap size equal to the
  maximum and a fixed occupancy threshold of 90%, the billion-key run had no marking cycle; its longest pause was 63 ms.
- **A bug that the seeded model test missed:** the first merge published a table that covered only part of the hash
  range if it needed two chunks. The model test's memtables were too small for that. The test with real threads found
  it, and `findsEveryEntryAfterEachMergeStep` now covers it.
