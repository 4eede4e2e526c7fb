# Rows stay in the encoding of a cut

## Problem

Every replica gathered and encoded 2 million rows for every cut: 75 ms on the leader's single thread, of which SHA-256,
which the format requires, is about 12. Followers hid that behind 8 threads each, and those
[delayed the fills](cut-disturbance.md).

## Options

Reusing unchanged chunks was rejected on paper: 3 s of fills change about a tenth of the rows, and so every page. Keeping
a 16-byte encoded copy beside each row would add 40% to the table. Instead the encoded form became the only form. A fill
decodes its row, adds, encodes it again and, if the length changed, moves the rest of the page. A render copies two byte
ranges per account and page. The bytes of cuts and checkpoints are unchanged.

The main job's book in 4 shards, on one thread of a machine with a load average of 50 to 70. Variants of one group ran
at the same time, and each number is one process: the fastest of 40 samples per chunk, or of 150 per 10,000 fills. SHA-256
took 16 to 19 ms there. Only the ratios within a group mean anything.

| Group | Variant | Chunks without hashing, ms | Per fill, ns |
| --- | --- | --- | --- |
| 1 | Plain rows, 64 per page (b054972) | 42, 59 | 277, 358 |
| 1 | Encoded rows | 19, 23 | 476, 647 |
| 2 | Plain rows | 55, 50 | 289, 397 |
| 2 | Encoded rows, with each step of each binary search run for 64 fills at once | 17, 25 | 333, 458 |
| 3 | The same | 23, 17, 23 | 305, 343, 418 |
| 3 | 128 rows per page | 13, 17, 18 | 332, 355, 402 |
| 3 | **256 rows per page** | 9.5, 10.5, 10.1 | 333, 361, 479 |

So a chunk is built five times as fast, and a fill costs a shard about a quarter more, off the acknowledgement path. A
slot takes 27 bytes instead of 40. The first write after a snapshot copies 6.9 KB instead of 2.6.

## Details

- Finding the first row of each chunk took 5 ms per cut, which had not mattered before. Narrowing each shard's range of
  pages during the bisection, and reading pages only near the end, made it 3.3 ms, and larger pages 2.
- Without prefetching, chunks took 47 ms instead of 28 (medians, 64 rows per page). Prefetching 8, 16, 32 or 64 pages, with
  a fixed length, or with a first pass for the TLB, all gave 27 to 28. Touching only four lines of a page gave 41.
- We expected a render of 22 ms from 64-row pages. The leader of an idle machine took 48 and 58 ms on two hosts. That the
  cost was per page and not per row led to the larger pages.
