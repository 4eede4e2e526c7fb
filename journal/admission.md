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
