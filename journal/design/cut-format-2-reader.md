# Reading a cut of slices in key order

## Problem

Format 2 stores rows slice by slice, and a slice is a hash class of accounts. Exports, diffs, reconciliation and risk read a cut
through `decodeChunk`, in parallel, and assume that chunk N holds rows 16,384 N onward in key order. Their output must not
depend on the topology. With 256 slices, one such chunk takes about 64 rows from the middle of a part of every slice, and rows
have variable length.

## Options

Only the last was built. The figures of the others are estimates.

| Option | Cost at 100 million rows |
| --- | --- |
| Re-encode into the chunks of format 1 on first use | A second gigabyte, and an encode pass on top of the merge |
| Chunks of unequal size, split at sampled keys | Every caller loses its row offsets, and Parquet pages differ by topology. The first keys of the parts are poor samples: all slices fill their Nth part at nearly the same account |
| A checkpoint every 64 rows of each slice, and a selection per chunk | 19 MB, but each chunk first skips 8,000 rows on average, on every pass |
| **The state of every slice's reader at each chunk start** | 16 bytes per chunk and slice, 25 MB. One extra pass, once |

The index pass is divided into at most 32 account ranges. A range starts by seeking in every slice, which also gives its row
offset, so ranges need nothing from each other. The pass has no pool: the threads that call `decodeChunk` claim ranges. Building
it under a lock on the common pool would have blocked the very threads that should run it. A cursor needs no index.

No account is in two slices, so the merge compares once per account, in a tournament tree whose update has no data-dependent branch.

## Measurement

`benchmarks/cuts/MergeBenchmark.java`, 100 million rows of 10 million accounts, 4 threads, on a busy machine. Median and range of 3, in ms.

| | 1 slice | 256 slices |
| --- | --- | --- |
| Verify the structure of hashed parts | 23 (13 to 24) | 9 (9 to 10) |
| Slice by slice | | 384 (356 to 404) |
| Key order, first pass | 395 (387 to 424) | 1,832 (1,536 to 1,888) |
| Key order, later pass | 417 (370 to 441) | 853 (763 to 991) |
| Cursor, one thread | 1,304 (1,251 to 1,310) | 2,515 (2,310 to 2,959) |

Key order costs twice a plain decode, and the first parallel pass twice that again. Workers on the critical path read slice by
slice, and pay nothing. An index pass that decodes only keys could save up to half of the first pass; no caller waits for it yet.

## Partial files

`CutFile.readCut` refuses a file with some slices, and `readSlices` accepts it. A check in each tool would have let a program written
for 0.3.0 report on a quarter of the book without a sign.
