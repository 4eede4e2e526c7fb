# End of day without the book in memory

**Problem.** `eod` held the cut (12 bytes per row), a table of all rows for the view (32), and every account as objects, once for each
export (over 200 per account). That is over 30 GB at 500 million rows. It was refused on a sharded cluster and beyond cut format 1, and an
earlier measurement took 163 s for 60 million rows.

## The pin

A pin already was a feed marker, so the state machine only had to stop refusing it. The differential test had closed dates by editing
checkpoints. It now sends the real commands, and found no difference in 64 seeds. A book beyond format 1 still gets `cut_too_large` for that
format, and the job then asks for format 2. Always using format 2 would have broken readers of the extracts of small clusters.

## Reading a cut

| Option | Verdict |
| --- | --- |
| Download each slice when it is exported | A whole export is in key order, so it needs all slices at once. The servers would also have to keep the cut for the whole run |
| Map the file | Every decoder works on `byte[]` |
| A second kind of body that reads from the file | It would repeat the verification of both formats |
| **Verify as always, and keep only each part's prefix, digest and offset** | Chosen: `CutFile.openCut`. A later read is checked by CRC-32C, since SHA-256 is slow without the optimizing compiler |

Exports used to decode chunks at random, with dense tables of all accounts. They now take blocks from one sequential reader, which joins rows and
accounts, and format the accounts of each block. An encoder that starts early reads the blocks before its own; waiting for their encoders could exhaust the pool.

I expected the fixed memory to be small. 6 million rows failed with a heap of 256 MB: a merge holds a chunk and a part of accounts of each of
256 slices, 70 MB, and four ran at once. They are now limited by the heap. 256 MB still fails, in the last Parquet file; 512 MB suffices.

The view sums the later-dated changes per slice, from a spool that overflows into a file, and merges them with that slice. It has format 2 if the
cut has, with summaries adjusted for the changed rows only, because both digests are sums.

## What `--slices` divides

| Option | Verdict |
| --- | --- |
| A cut file per slice | Each repeats the reference piece: an estimated 256 x 80 MB at 2 million instruments, three times the rows. The view's root needs all slices, so no process could write it |
| Raw pieces, which the last run joins | A third file format, and every reader of an extract would need it |
| **Only the exports** | Chosen. They are 92% of the bytes. The last run downloads the cut and computes the view again, and no reader changes |

Processes take no lock. The directory is named after the revision, so a late process cannot write into a restatement, and all write the same bytes
for a slice. A lock around a shared `slices/` did not prevent the first.

Each process scans the later-dated history itself, and the archive of the earlier dates is written by the last run alone.

## Member extracts

One `--where` per member is one pass per member. Open files for all members would need a Parquet row group each, 4 MB. `--split-by` spools the rows
by value in one pass, and then exports each group like a cut.
