# What admission may answer without the log

**Problem.** The leader answers invalid commands and repeats before they reach the log, and refuses work at its limits.
The simulator uses one administrator and well-formed requests, so it exercises little of this. Tests that send raw frames
in every role, to three replicas in one process, were written afterwards.

| Bug | Evidence | Fix |
| --- | --- | --- |
| The search for repeats replaced `forbidden` with `duplicate` or `conflict`. Any principal could test a guess about another source's fill, although it could book nothing | 5 of 11 commands in `AuthorizationTest`, which happened to send each as the administrator first. Reading the code had not revealed it | The first result of a command stands |
| A cut counted against the limit only once it had applied | One submission left 996 cuts in progress, against a limit of 4 | A cut is admitted only after the previous one has applied |

Counting admitted cuts instead was rejected on paper. A resent submission starts with duplicates, which would fill the
limit again, so its later cuts would never be admitted.

**Memory.** One replica with a 768 MiB heap was sent 14 million fills, each for a new row. It applied 4,159,981, refused the
rest with `memory_full`, and then served a read and completed `eod`. Administration is never refused, so a large load of
opening positions or reference data can still exhaust the heap.

**Long commands.** A run with 200,000 accounts in one instrument, its split and expiry, and a chain of 99,000 corrections
reached term 12 on an overloaded machine. The positions that were checked were right, and a replica rebuilt from an empty
disk returned the same cut. Apply cannot yield inside one command; [corporate-actions](corporate-actions.md) has the remedy for splits.

## A replayed day beside other gateways

`--scenario day-replay` doubled the other gateways' p99. The sequencer spent 17% of its time in cache misses on the packed table: it
prefetched only the memtable, since a session loop has already probed the rest, but a repeat must probe the rest again. Three reads
were also always in flight beside the log's syncs. With `--fills 25000000 --duration 4s --warm-up 5s` on an idle machine:

| Version | Replayed fills/s | p50 before and during, ms | p99 before and during, ms |
| --- | --- | --- | --- |
| 91a86fc | 272,000 | 0.75, 1.68 | 3.0, 5.8 |
| | 300,000 | 0.62, 1.63 | 2.7, 5.3 |
| A run that starts and ends with old keys prefetches the whole index | 367,000 | 0.56, 1.21 | 4.2, 3.0 |
| Such runs are also looked up one at a time | 338,000 | 0.54, 0.87 | 2.3, 2.4 |
| | 292,000 | 0.94, 1.14 | 3.5, 3.2 |

The last three runs also contain the other changes up to 6efac8f. The second change shows only in the median.
