# Reads on shard servers

## One position

An account lies in one slice, so any copy can answer once it has passed the client's watermark. The feed does not show where a term ends. A copy therefore accepts a
watermark of its current term, or one at or below a page that it saw in that term. Otherwise the client asks a voter, which advances the watermark or reports the conflict.

Copies are at different positions, but a client's concurrent reads must complete with ascending ones. Replicas repeat a read whose answer is outdated. With many servers each
repetition would outdate the next answer, so `CompletionOrder` instead holds an answer until no unanswered read can be below it. 10,000 concurrent reads take 39 ms, against 44 unsharded.

Reads across slices log a marker. A read of rows carries the digests, so a copy with a wrong amount does not answer it. A lookup omits those 2 KB, because
each HTTP fill with an account name causes one. An unsharded replica needs no marker: it would make every voter encode the answer.

## Who holds a long answer

| Option | Cost at the clearing size |
| --- | --- |
| Keep the snapshot, and encode on demand | One second of a server's fills, 125,000 with uniform keys, copied 709 MB of pages. The two unused copies pay that too |
| Encode everything at the marker | About 30 bytes per row: 26 MB per server for 7 million holders. Unbounded for a desk that has most accounts |
| **Both** | Encode 32 MB ahead. Keep the snapshot for the rest only until writes have copied 32 MB |

I had planned to keep the snapshot for 10 s. That would nearly double the rows of all three copies at once. So under load a server does hold its whole share of an answer, encoded.
All copies divide it into the same pages, which lets a client change copies in the middle.

## What the simulator found

Pages had no checksum, as answers on a session have none. Its fault that alters bulk frames then turned instrument 70000 into 70128. Answers on bulk connections now end with a CRC32C.

## Times

`benchmarks/reads/run 1000000`: 10 million rows, one voter, one quiet 32-core machine, one run each. Medians in ms, with three shard servers / without.

| Read | Java | HTTP | `positions --json` | `positions` |
| --- | --- | --- | --- | --- |
| Account | 0.39 / 0.20 | 3.5 / 2.5 | 428 / 320 | 409 / 326 |
| A fill, then its account | 2.4 / 0.55 | | | |
| Account by name | 4.5 / 1.1 | 7.7 / 2.8 | 394 / 317 | 385 / 368 |
| Desk, 1,000 rows | 23 / 19 | 26 / 22 | 442 / 371 | 461 / 341 |
| Instrument, 1,000 rows | 7.5 / 5.6 | 12 / 9.1 | 428 / 376 | 417 / 391 |
| Instrument, 1 million rows | 641 / 703 | 1,964 / 1,721 | 4,263 / 3,126 | 9,048 / 7,562 |
| The cut | | 376 / 383 | | |

The worst gap was the table of a million rows. It ran a regular expression twice per cell, without the optimizing compiler, and decoding and formatting took turns.

| Sharded, one more run | Before | After |
| --- | --- | --- |
| A million rows as a table; as JSON | 9,048; 4,263 | 2,806; 2,152 |
| The same over HTTP; in Java | 1,964; 641 | 1,721; 720 |
| The desk in Java, with IDs found by binary search | 23 | 12 |
| `positions --desk`, with the optimizing compiler; `--account`, unchanged, as a control | 461; 409 | 631; 481 |

The three changes were measured only together. Java meets the target of 1.1 s per million rows; HTTP and `positions` format on one thread, and miss it.
Python was not timed.
