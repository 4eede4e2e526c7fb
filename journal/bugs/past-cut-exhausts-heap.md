# A past cut from before a large retirement exhausted the heap

A model tester of streams found it (`streams/past-cut-exhausts-heap`). The request is logged, so all voters stopped together.

**Cause.** The heap check used the current row count, or the cut's, while the base checkpoint and the replay may hold any number more.

**Fix.** The rebuild counts its rows after each block of the checkpoint and each range of history. Beyond its reservation it reserves a
quarter more, or fails with `memory_full` and frees its table. The count that it reached is the next attempt's estimate; otherwise the
sweep would fill the heap again twice a second. Test: `CutRebuilderTest.rebuildOfMoreRowsThanExpectedIsRefused`.

**Cost.** A rebuild drains its shards at each count; not measured.
