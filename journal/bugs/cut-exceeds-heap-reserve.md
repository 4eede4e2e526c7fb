# The heap limit left no room for a large cut

**Found by** a model review of `../design/memory-budgets.md`.

**Cause.** Fills stopped at 78% of a large heap, whatever the size of a cut. By the page layout, a cut takes 26% of the memory of typical rows,
and up to 45% of that of the widest. So the first cut of a 24 GB heap full of rows needs 98 to 113%.

**Not reproduced.** With a 2 GB heap and rows of 29 bytes, `memory_full` came at 10.5 million rows, and `eod` rendered its 305 MB. Fixed caches
and the tenth for fills in flight protect a small heap. A larger one was beyond the memory that this test was allowed.

**Fix.** Each shard counts the encoded bytes of its rows, and the limit falls by the part of a cut above 12% of the heap. The size of the last
cut was rejected, because a book can grow without one; the pages' capacity, because it doubles the reserve of a typical book.

**Tests.** `HeapMonitorTest.stopsFillsWhileACutOfAllRowsStillFits` and `PositionStoreTest.tracksTheSizeOfItsRowsInACut`.

**Limit.** A cut's reference data is not counted. [Fills in flight](page-copies-exhaust-heap.md) have their own bound.

**Cost.** By calculation, a large heap of typical rows stops at 72% instead of 78%. Two loads per row change; not measured.
