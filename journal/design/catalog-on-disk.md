# Cuts, request IDs and marks names on disk

**Problem.** Every cut and marks name stayed in five in-memory maps and in every checkpoint. Seven years are 688,000 cuts
and, at one version every 3 s, 14 million names. `/metrics` decoded all retained cuts on every scrape. A repeated request
ID must still return its cut, so apply needs an exact lookup.

| Option | Assessment (on paper unless stated) |
| --- | --- |
| Forget IDs and names once their date closes | No file at all. But an old request ID would silently take a new cut, and one name could denote two sets of marks |
| Leave old entries in the retained checkpoints | Finds a cut by position, but not by ID, and makes apply depend on cold files |
| Keyed records in the fill history | Reuses the ID index, but every segment with a cut would stay hot for good |
| A sorted file with binary search | 18 dependent reads in 1 GB |
| **A sorted file with index blocks, rewritten by a checkpoint** | Four levels at that size, the upper ones cached. One pass writes it, with one open block per level |

**Determinism.** A checkpoint command decides the merge from replicated counts. The removed entries stay readable as an
overlay until the writer attaches the file, so no result depends on when it does. The catalog is durable before the
checkpoint that names it. Replay never reads it: a lookup can only refuse a command, and replay repeats applied ones.

**When to merge.** At every end of day, an accelerated test of 1,800 dates would rewrite the file 1,800 times. At a fixed
4,096 entries the simulator would never reach a merge. The threshold is a quarter of the stored count, from 4 to 4,096.
Cuts and small marks versions add few commands, so the leader also proposes a checkpoint after 8,192 new entries.

**Retention without a scan.** Setting a period on an old cluster would read every stored cut on the sequencer. A binary
search instead moves one watermark, below which all intraday cuts are released.

**Left in the checkpoint.** Retained files and term starts, at 8 to 15 bytes each. At 100 million fills a day that is
under 1 MB after seven years, beside 24 MB of rows. On disk, they would have made every load and every watermark check
depend on the catalog.

**Costs.** A new request ID or marks name can block the sequencer for one or two block reads. Each merge rewrites the whole
file, an estimated 1 GB twice a day in year seven. Levels would reduce that, at the price of a read per level.

**Mistakes.** The overlay is built lazily, off the sequencer, and its filter read the live map of unconfirmed cuts. A cut
confirmed in between was both stored and kept, so the files could differ between replicas. The simulator's check of the
list of cuts found it in 2 of 300 seeds.

The first version of paged listings went only upwards; HTTP and the metrics need the newest cuts. A
descending page now scans ranges of doubling length. Streaming the tables also removed the splitting of other long
answers, so a large account could again have exceeded the frame limit. Rereading found that; no test had.

The retained files and the reads on the sequencer were later moved: see [file-list.md](file-list.md).
