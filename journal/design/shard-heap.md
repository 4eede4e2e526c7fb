# The heap of a shard server

A server with 20 million rows and 2 million accounts in 256 slices ran out of a 2,200 MiB heap at its second cut, although 41 bytes per row
and 26 per account are 830 MiB. `bench --replicas 1 --shards 3 --rows 20000000 --accounts 2000000` reproduced it: all three servers exited
after the first cut. So did `experiments/shard-heap`, which has only the slices and the renderer, and gave the tables below. Everything ran
on 3 cores of a machine with a load average of 45 to 75. The sizes repeat; the times are rough.

## Where the heap went

| MiB | A pool per slice | A pool per row thread, 4 threads (chosen) |
| --- | --- | --- |
| Accounts and the JVM's start | 67 | 69 |
| Pages with rows | 702 | 702 |
| Unused pages (computed from the slab sizes) | 940 | 12 |
| Slot hints of the lookups (computed) | 64 | 64 |
| **After the load and a collection** | **1,777** | **846** |
| With two kept cuts of 214 | Out of memory | 1,310 |
| CPU ns per insert; per update, over 2 and 6 runs | 682 to 691; 425 to 457 | 535 to 669; 327 to 429 |

A pool's slabs hold 1, 4, 16, 64 and 256 pages, and then 564 each. A slice needed about 387 pages, just over the first 341, so it had 905.

| Option | Verdict |
| --- | --- |
| One pool per row thread | Chosen. At most 4 MiB per thread are unused, and nearly all pages are in slabs that the collector never copies. A replica's table keeps its own pool |
| Slabs of an eighth of the table's size | Not built. It wastes 6% on average, and slices below 32 MiB would consist of arrays that the collector copies |

The price: a snapshot of one slice pins the pages of all slices of its thread. That costs nothing today, because they are taken together and
changes wait for the render. A diverged slice no longer returns its pages until the restart that it needs anyway. Moving a slice to
another server will have to retire its pages.

With the fix, the same `bench` passed with heaps of 1,800 MiB: ten cuts at 10,000 fills/s, all verified. That is the rule in docs/sharding.md:
(45 bytes per row + 26 per account) / 0.6, plus 200 MB, which leaves a quarter for kept cuts and 15% for garbage. I did not search for the smallest heap.

## The slow first cuts

Milliseconds per render, in three alternating runs:

| Cut | Slabs allocated by the render | Slabs allocated in advance |
| --- | --- | --- |
| 1 | 329, 550, 297 | 264, 302, 273 |
| 2 | 195, 279, 191 | 122, 166, 131 |
| 3, which reuses the slabs of the first | 136, 200, 129 | 103, 159, 119 |
| 4 | 130, 182, 117 | 101, 122, 105 |

- **New slabs.** Each cut allocates its slabs until the kept cuts reach their limit. With a 3,000 MiB heap, three cuts were kept and the first three
  were slow: 379, 320 and 803 ms, then about 190. `Slabs.allocateSlab` zeroes under one lock, so more render threads cannot help. But cuts 3 and 4 also differ
  between the columns, so a part of the gap is noise; cut 2 over cut 4 is 1.5 to 1.6 on the left and 1.2 to 1.4 on the right.
- **A cold JIT compiler** is the larger cause for the first cut, which takes 2.5 times as long as the fourth without any new slab. The compiler ran for 320 to 380 ms during it.

A server now allocates the slabs of its next cut between cuts, on a render thread, and those of its first while the rows grow. Reserving the whole
limit at the start would make a quarter of the heap resident for a book of any size. The gain was not measured in a cluster on a quiet machine.
**Left:** a shard server has no render warm-up, as a replica has in `RenderWarmUp`.

## Wrong guesses

- The first guess was that 78,000 rows just fill a slice's first 4 MiB. By that arithmetic everything fits, and I too could not account for 470 MiB.
  I had read `SMALL_SLAB_COUNT`, 85 pages, as all slabs below 4 MiB, and missed the fifth, of 1.8 MiB.
- The pool of kept cuts was the second suspect. It took 452 MiB for two cuts of 214, and did not grow after the third cut.
- The baseline's guess for the first cuts, page faults, explains the second and later ones, but little of the first.
