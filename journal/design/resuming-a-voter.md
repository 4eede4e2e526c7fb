# Resuming after a process restart

## Problem

Release 0.1.0 trusts no start. With one of three voters down, a clean restart of another stopped fills until an operator
ran `force-quorum`, and `status` read the same when that would lose fills. Replacing the dead voter ended the wait only
after its whole state transfer: 28 s for 1.8 GB in the prototype's measurement.

## Options

| Evidence that the disk is current | Verdict |
| --- | --- |
| A marker of a clean shutdown in the data directory | A copy of the directory has it too, and SIGKILL leaves none |
| Asking the remaining peer | It may be the voter that missed the last commits |
| A record in shared memory, with which the process continues the old incarnation | Rejected on paper. Read index requests are numbered per process, so a delayed response could release a read of the new one. A leader would also keep its view of unsynced entries |
| The same record, but a new incarnation that names the old `JOIN` | Chosen. Rule 2 stays as it is, at 16 more bytes per message of a resumed voter |

The record cannot show that another machine has taken over the ID meanwhile, so the voter that counts a response checks
its own log for a later `JOIN`. I first meant to skip that check for a voter's own vote, and to erase the record when a
foreign `JOIN` is stored. But a volume that was used on another machine and restored here passes the record and never
stores that entry. So a resumed voter checks itself too. The price is that it wins no election before it has loaded its
checkpoint and scanned the log above it.

## The empty voter

The candidate design had it store the log's tail during the transfer, which needs a log with a hole. But the quorum of
all voters already assumes nothing of a damaged disk: storing an entry and losing it again is allowed. So the voter
stores nothing. Its rejection of a heartbeat confirms the term, and the leader counts it for the entries that existed when
that round began. No message changed.

On one busy machine with 442 MB of history and no load, I erased one voter, restarted another without its record, and limited
transfers to 1% of the disk's time. A fill was applied 3.3, 1.4 and 1.6 s after the replacement's start, including the start
of both JVMs, and the replacement was still recovering 5 s later.

## The model

With 3 voters and 2 terms. "One voter" means that all restarts hit the same one.

| Variant | Entries | Restarts | States | Result |
| --- | --- | --- | --- | --- |
| Both rules | 1 | 2 | 2,182,354 | Holds |
| Both rules, one voter | 2 | 2 | 1,863,294 | Holds |
| Any number of empty disks that store nothing | 1 | 3 | 3,655,280 | Holds |
| Resuming on any disk | 2 | 2 | 13,717 | Counterexample |
| No check for a later `JOIN` | 2 | 2 | 432,628 | Counterexample |
| The check in the sender's log | 2 | 2 | 429,734 | Counterexample |
| The check among committed entries only | 2 | 2 | 432,984 | Counterexample |
| A `RECOVERING` voter also stores nothing | 1 | 3 | 119,495 | Counterexample |
| A confirmation counts for later entries | 2 | 2 | 334,111 | Counterexample |
| `force-quorum` on a disk moved from another machine | 2 | 2 | 51,818 | Counterexample |

The last row is a new condition on `force-quorum`. A forced voter counts before it has a `JOIN`. If its old machine has not
rebooted and later starts the replica on a copy of the disk, a peer that missed everything cannot tell that from an
ordinary restart. I found no rule that can, so rule 7 stated it, until [the forced voter refused](forcing-a-moved-disk.md).

My first model "held" in vain: the initial voters had no `JOIN`, so none of them ever counted after resuming. Only two
weakened variants that found no counterexample, one with exactly the same number of states, showed that.
