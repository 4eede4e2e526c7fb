# The fault check accepted more than the promises allow

Found by model reviewers of the history and the journal. Each check had been widened after it failed.

| Check | Was | Is |
| --- | --- | --- |
| `unknown` with `out_of_order` | Accepted for every refusable operation | Always `WRONG_RESULT` |
| Client order | No duplicate of a resubmitted early fill or reversal counted | Only one whose submission could have been refused: an early fill that does not follow its client's definition of the account, or a reversal whose original applied after the client's previous result |
| Failed reads, cuts, `eod` and backups | Only counted | `UNEXPECTED_FAILURE`, unless the cause is a retryable error or a transient reason |
| `eod`, backup and past cut on the final state | Skipped after a successful attempt | Always run |
| Acknowledgement gaps in `PromisesTest` | Not recorded | The limits of `bin/check-faults`: 10 s with a majority, otherwise 1 minute |

Removing the order exception altogether would be wrong: once another client has booked the identity, `duplicate` is the true answer to the retry.
With `--config` the recorder does not know which fault is active, so it keeps the limit of one minute.

On a machine with a load average near 100 the longest gap with a majority was 1.1 s, and without one 6.4 s.

`HistoryCheckerTest.detectsOtherBytesFromOneReplica` failed once, because it took the bytes of the third cut for wrong bytes of the second, and the
live book and the cut requester can share a cut. It now uses the first cut, which precedes the load.

Two more of its tests failed once on a busy machine. They assumed that the first early fill applies after fill 1, which another gateway sends.
They now select an early fill with a higher position. That cause was found by reading; the failed history was not kept.

## `eod` was told that its source had finished

A model reviewer found that the check passed `--finished-sources=1` for its only source of the previous date, so it never reached `ClosingGuard`.
The option had been added because a fault may delay that source's first fill of the next date.

Removing it would not suffice, because no source had a backlog. `LateSource` now sends half of one during the first `eod`, and stops. That run must name it as
unfinished, and the rest must then apply. Once every source has an acknowledged fill of the next date, each `eod` must close the date, with the backlog in its archive.
The late bookings are groups that sum to zero, in an instrument of their own, so the model is unchanged.

With a guard that closes every date, `PromisesTest.learnersAndPastPositionsSurviveFailoverOldDisksDeletionAndRestore` reports `date_closed` for the second half, and `WRONG_ARCHIVE`.
