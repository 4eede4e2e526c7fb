# How a cut freezes the position table

A cut needs 2 million rows in key order as of one log position, while fills continue. The prototype suggested a hash
table on the apply thread and a sorted shadow table behind it.

## Options

`experiments/cut-designs`: the main job's book and fills, open loop, 20 cuts, one every 60 ms, each checked against the
sum of the earlier fills. One run on a quiet 32-vCPU machine, JDK 17 with G1. Latency is that of the apply thread from
the scheduled time, in microseconds. The scan reads the cut in key order on one thread, at 250,000 fills/s. The hash
designs get their sort order for free and never resize, which flatters them.

| Design | p99 / max at 250,000 fills/s | p99 / max at 2.5 million | Scan p50 / max, ms |
| --- | --- | --- | --- |
| Copy the hash table at the marker | 17,956 / 22,937 | 18,874 / 21,626 | 53 / 66 |
| Row epochs in the hash table | 14 / 200 | 36 / 307 | 44 / 77 |
| Hash table and sorted shadow table | 5,603 / 16,449 | 41 / 261 | 33 / 49 |
| Copy-on-write pages on the apply thread | 191 / 3,096 | 20,709 / 23,199 | 23 / 51 |
| **Copy-on-write pages behind 4 queues** | 28 / 280 | 43 / 284 | 38 / 41 |

The shadow table's one 16 ms stall is unexplained. It did not occur at ten times the rate, so it is not held against
the design.

## Decision

Queued copy-on-write pages: the shadow table without the table that it shadows. A fill's result needs only overflow
bounds, not the row, so the hash table would serve nothing but reads, and a whole-account read needs key order anyway.
Dropping it saves 128 MiB, a cache miss per fill on the sequencer, the resize stall, and a consistency check between
two tables. The cost: a read, or a command that needs an exact row, waits for the shard's queue.

Row epochs are as good for fills, but allow one open cut and need a sort. Pages on the apply thread fall behind at 2.5
million fills/s while a snapshot is open: the queue, not copy-on-write, is what protects the fills.

Only pages are copy-on-write. A snapshot copies the flat list of pages, 16 bytes each, which takes 0.1 to 0.2 ms on the
shard threads, so the inner nodes need no versioning. Pages are indexes into 4 MiB slabs and are recycled exactly: a
replaced page is freed when the last snapshot that can see it closes, even while an older one, such as a slow
checkpoint, stays open.

A reader never holds the snapshot. Rendering runs to the end into pooled arrays whether or not anyone downloads.
