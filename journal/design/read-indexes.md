# Indexes for desk, instrument and name reads

Release 0.3.0 scanned every row or account: 28 s for an instrument and 12 s for a name at 200 million rows. The targets are 100 ms plus 1 s per
million rows of the answer, and 20 ms. An index must work on a snapshot, because an answer has one position while fills continue.

All figures are the CPU time of one thread in `IndexBenchmark`, on a quiet machine: 61 million rows and 6.2 million accounts in 32 slices,
with Zipf-distributed instruments. That is one shard server of the clearing size, which has four threads for it.

## By instrument

| Option | Memory per row | 2 holders | 4,288 | 139,000 | 2.4 million |
| --- | --- | --- | --- | --- | --- |
| No index: scan the keys | 0 | About 100 ms, estimated from the case of 139,000, which reads about 40% of the pages | | | |
| A linked list per instrument, as the replicas have for corporate actions | 17.8 bytes, measured on one slice | | 6 ms for one slice's 132, cold | | |
| **A Bloom filter in each page** | 1.4 bytes (41.7 to 43.1) | 14 ms | 20 ms | 117 ms | 468 ms |
| The same with account names | | 13 ms | 26 ms | 182 ms | 1,121 ms |

The lists take 8 bytes per node, but a slice of 2 million rows has over half a million distinct instruments, so their heads more than double that:
1.1 GB per server. They are also mutable, so a read would run on the row thread and stop the feed.

The filter is part of the page, so copy-on-write, loading from a file and both topologies need no further code. It changes only when a row is created
or a page splits. `SliceBenchmark`, three alternating runs: a new row took 1,256 to 1,528 ns before and 1,152 to 1,364 ns after, and a fill 399 to 483 and 370 to 458 ns.
The cost is below the noise.

I expected 3 ms for a rare instrument, at 10 ns per page. It is about 45 ns, probably because each test misses the TLB. Filters transposed per directory would
fix that, at the price of a structure outside the pages. An unsharded replica scans on one thread, so by extrapolation a rare instrument takes 46 ms at 200 million rows.

## By name and desk

| Option | Memory per account | A name | A desk of 6,200 accounts, with its rows |
| --- | --- | --- | --- |
| Decode every account | 0 | 614 ms | |
| A hash table per slice; not built | 11 to 21 bytes, and desk lists | | |
| **Hashes per immutable part** | 5.2 bytes | 5.4 ms | 31 ms |

A part of about 2,048 accounts has its sorted name hashes and one byte per account for the desk. A changed part is a new object, so nothing is ever invalidated.
The first search builds them: 980 ms of CPU for the whole server. Replicas search the sections that they already encode for cuts of format 2. Their first name read
also encodes those, and took 585 ms for a million accounts, so the first read after a start misses the target.

The first version scanned every part that covered a requested ID. Looking up a desk's 1,000 symbols then read all 100,000 instruments, and the desk took 19 to 23 ms
against 6 to 7 ms for an instrument with as many rows. IDs are now found by binary search.
