# Writing slice checkpoints

## Problem

A shard server replayed the whole history at each start. At the clearing size one server has 62 million rows and 6 million accounts, and must
serve cuts 60 s after a restart of everything. [slice-durability.md](slice-durability.md) has the rules; this entry is about their cost.

## Memory while a file is written

A snapshot is copy-on-write, and a change of 25 bytes copies a page of 7.5 KiB. One server gets 125,000 changes a second on 400,000 pages.
The figures of this table are computed, not measured.

| Option | Extra memory | Delay of the feed | |
| --- | --- | --- | --- |
| Write paced from the snapshot, as voters do | Nearly all pages after 10 s: 100% | None | Lost: it doubles the heap |
| Stop the feed until the files are written | None | The whole write, on all three copies at once | Lost: it stops cuts |
| Encode all rows in memory, then write paced | 13 bytes per row: 30% | None while less than an eighth of the pages is copied | Chosen |

The encoded rows are limited to an eighth of the heap. Beyond that the feed waits and the writer stops pausing. Accounts are immutable parts already, so
they are not copied. A second checkpoint waits for the first; only a server with a much slower disk than the other two notices.

## What identifies a file

The 64-bit checksum of a sealed file, which also confirms the voters' checkpoints, with its size and the slice's summary. SHA-256 would have needed a
second verification path in downloads, against an adversary that the rest of the storage does not assume.

The design had each copy recompute its digest from its pages. That misses the error that matters: an encoder that is wrong in the same way on every server gives
equal files with a correct summary, which nobody can load. So the writer decodes the encoded blocks and digests those. A load recomputes the summary too.

## Schedule

The replicated state counts commands, plus the rows and accounts of batches, minus the reports of shard servers. Without the subtraction a small interval
would make each checkpoint's reports cause the next. Counting positions alone would never checkpoint a bulk load, which has 250 rows per position.

| First load of N rows | Checkpoints from 32 million to 500 million | Rows written |
| --- | --- | --- |
| After a quarter of the rows, as in normal running | 13 | 5 N |
| When the rows have doubled, until the load has paused for 5 s (chosen) | 4 | 2 N at most, and one more at its end |

## Measured

`benchmarks/sharding/recovery.py --accounts 200000 --fills 200000`: one run, with 2 million rows on each of three servers, on a machine that was overloaded by other work.
The times are upper bounds, and mostly those of starting JVMs. **Its default size, one server's share of the clearing size, has not been run.**

| Step | Result |
| --- | --- |
| Files of one server | 30.7 MB: 13 bytes per row, 26 per account |
| Rows encoded; files written | 0.4 s; 1.3 to 2.0 s |
| Load of its own files; replay of 200,000 fills | 1.3 s; 1.0 s |
| Restart of everything, until a cut | 8.8 s |
| Empty disk, until it serves | 5.1 s |

## Left

- A retained checkpoint is released only by a deletion of history, and a sharded cluster closes no date yet. Each adds about 1 GB per server.
- While the stable position stalls, the log keeps every checkpoint above it: 15 KB each, in every status answer.
- A server that was down at a non-retained checkpoint downloads the file if it is not among the newest two.
