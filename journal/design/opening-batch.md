# The first load

500 million opening positions took 43 minutes at 194,000 a second, and the first sharded voters could not book them at all, since an opening
reads its row. Each also had an identity in the ID index and a history record of about 100 bytes: 50 GB on a voter with 24 GB of disk.

## The command

| Question | Planned | Built | Why |
| --- | --- | --- | --- |
| Size | One frame, about 25,000 rows | One history record, up to 256 rows | A retry is compared with one record, a reversal is an ordinary booking, a scan may still start at any record, and a batch holds the sequencer for tens of microseconds. It costs about 0.5 byte per row and 2 million index entries |
| Rows | Of one slice | Any ascending rows | Nothing in the rule needs a slice |
| No read | The batch names the slice's highest key, and is rejected if that differs | Voters keep the highest key of each bucket, and a row at or below it is read like a single opening | The key is then only a shortcut. Results are the same on both topologies, and one early fill makes a load slow instead of impossible |
| Amounts | The cut's unscaled integers | Decimals in normal form, and the instruments' scales in the record's trailer | A client needs no instruments. The trailer has the distinct scales and 0 to 8 bits per row |
| Readers | A new kind of entry | One `OpeningPosition` per row in history pages | A replica cannot tell a client of 0.3.0 from a new one. As members of a group do, each row counts in the control totals, so archives, risk baselines and rebooking needed no change |

The record is the command; its rows stand for its changes. Later records that name the batch, such as an expiry's, hold only its first
row, because the whole batch and 40 changes would exceed a record.

`PutAccounts` stores each account as its difference from the previous one. A single `PutAccount` takes about 55 bytes of history.

## Where the sequencer's time went

15 million rows among 2 million instruments, 3 voters and 3 shard servers, on a machine with a load average of 23 to 40. All gave
about 1 million rows a second, because the first use of each instrument dominates so short a load:

| Version | Largest parts of the sequencer's time for the rows |
| --- | --- |
| General rules | Lookups of instruments and accounts 40%; the persistent set of instruments with rows 40% |
| With bitmaps for accounts and instruments with rows | The persistent map of opening dates by instrument 41%, once per instrument; lookups 28% |

At full size on 8-core voters, the lookups were 43%. They now run on the threads that prepare commands, and the sequencer does only those
of an instrument's first opening of a date. A prepared row needs that, since only then are the instrument's units final.

## Files

| Problem | Choice |
| --- | --- |
| Unsorted files in bounded memory | Parser threads distribute rows over the 256 buckets in one temporary file. A bucket is radix-sorted in memory, or first divided at sampled keys. A merge sort would need a heap operation per row on one thread |
| A repeated row must be refused before anything is sent | A first pass over the sorted buckets. The file is read again only to spell the error |
| Each row keeps its own result and message | The rows of a failed batch go through a second sort, by line, and then singly |
| A second run, with a corrected file | See below |

With batches of every 256 rows, one added row would shift all later batches, and each of their rows would come back as `row_has_balance`.
Boundaries at a hash of the key would limit that to one batch, but its rows would still have the wrong result: nothing finds the batch that has
opened a row, short of a scan of 5 GB. So a batch is the largest aligned range of keys that fits, and is named by that range. A row's
batch then has one of 65 names, which the ID index answers. The cost is batches of about 180 rows instead of 256.

Two files of the same accounts, loaded one after the other, produce the same names. A batch in conflict is therefore sent again under a numbered name.
On a sharded cluster such a second file is read row by row: 400,000 rows took 8.8 s on a busy machine.

A loader that was killed after 477,432 of 3.6 million rows, and run again while the leader was killed, reported exactly those as duplicates and the
rest as applied.

## Results

Unsorted files on a quiet 32-core machine, with 3 voters and 3 shard servers, 2 million instruments and a confirmed cut at the end:

| Accounts | `load instruments` | `load accounts` | `load positions`, 100 million | Its CPU | A voter's history |
| --- | --- | --- | --- | --- | --- |
| 10 million | 11.0, 11.0 s | 16.9, 16.9 s | 47.9, 51.0 s | 134, 146 s | 1,532 MB |
| 50 million | 12.1 s | 96.2 s | 54.7 s | 153 s | 2,008 MB |

That suggests 4 to 5 minutes for 500 million rows, which I did not run. The limit is about 1 minute, for 6 GB over one TCP stream to each follower at 100 MB/s.
What stands between is the sequencer: in a profile it still decodes each row for the change digest and, on the leader, to predict reads.
`load accounts` is bound by its one parser, which must be single because the first spelling of a desk decides.

I had counted only the record, 10.9 bytes per row. The history of these runs has about 13.5, and that of the Java loader had 15, because a record
never spans two 4 KiB blocks: a batch of 2.8 KB had a block to itself. The Java loader now ends a batch where two fit one block.
That gave 11.7 bytes per row in one small run, after subtracting the estimated bytes of its instruments and accounts.
