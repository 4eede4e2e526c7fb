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

## Where the time went

`benchmarks/sharding/trading_day.py local`, with 3 voters and 3 shard servers on one 32-core machine. The cut has a night session, and the
archive has a line for every opening position, so this is the most expensive day. **Each figure is one run.**

| 15 million rows, 16.7 million archived lines | `eod` | Lines archived per second | Files |
| --- | --- | --- | --- |
| Before | 124.5 s | 238,000 | 5.4 GB |
| Streamed, whole files | 44.2 s | 540,000 | 5.4 GB |
| `--slices` | 40.8 s, of which 6 s are exports | 600,000 | 5.3 GB |

The other steps of that day took: accounts 8 s, positions 9 s, 100 member extracts 7.2 s, backup 7.6 s, restore 2.7 s and 3.4 s, first cut after it 6.6 s.

I expected the exports to be the gap, and **it was the archive**. A history scan read subranges of 15,000 positions in parallel, and the pages of
one subrange in turn. A position with an opening batch has a hundred rows or more, so a whole first load fitted in the first subranges and was read one page at a time.

1. A subrange that needs more than four further pages is now divided again. With that and cached text for repeated fields, the rate rose 2.3 times.
2. It still did not grow with the cores. The subrange length grew with each of 16 pending pages before the first overflowed, so about half of the pages were
   again serial. It now grows from the length of the page that fitted. That came after the table; on 8 busy cores, 3 million lines took 2.9 s instead of 3.2 to 3.6.

A line costs the client about 2.5 us and the replica 0.4 us on one of two threads, so 32 cores could archive 5 million per second.

60 million rows then exceeded a heap of 2 GB. A Parquet encoder has arrays as long as the instrument list, 32 processors had 40 of them, and the cut and the
view each kept their own. The encoder count now allows for both; 500,000 instruments and 6 million rows fit in that heap.
**60 million rows have no time yet.** A second run, with that heap and a split of 840,000 holders, was stopped after 220 s and its output was lost.
The steps before `eod` had taken about 75 s in the first, so `eod` probably takes over 140 s; the smaller size predicts 160 s.

The bytes did not shrink: CSV takes 81 per row and uncompressed Parquet 65. `--formats` omits one, and a view that equals the cut is a hard link.
Zstandard is on the class path only for `cut publish`.

## The fault reproductions on a sharded cluster

The scripts that reproduce earlier faults in bookings, back-office bookings, valuation, risk reports, streams and under load ran with 3 shard servers and 8 slices.
Unchanged, 73 of 80 passed. One that expires and retires 9 million rows with heaps of 1 GiB ran a server out of memory; I did not find which, and it
has passed twice since corporate actions are staged. Six needed a change, none for a voter's files:

| Script | Change |
| --- | --- |
| A corrected close after newer marks; a restatement after the next day's marks; two Parquet exports in one query | A later marks file needs `--as-of` |
| A split in a price history; a retired proxy's splits | The history needs `--adjusted-through` |
| A cut that names superseded marks | Its Java program submits a `CreateCut` of format 1, which a sharded cluster refuses |

With those changes all 80 passed, and so did the 17 for the FIX gateway.

The simulator now runs the real job on sharded clusters. Its only failure in 14 seeds was the model's, which expected one archive line for a batch of openings.
