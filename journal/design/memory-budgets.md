# Memory that a request can grow

**Problem.** Limits were counts per connection. 600 connections that asked for the accounts and read nothing exhausted a
3 GB heap. One `cut get` near `memory_full` built a second table and ended the replica.

| Memory | Options | Choice |
| --- | --- | --- |
| Table answers | Share one encoded copy; or stream | Stream from the immutable view, one fragment per drained output. It also serves the whole list of cuts to clients of 0.1.0, where a truncated list would have been wrong and a refusal would have broken their `eod` |
| Unsent responses | One atomic counter for the process; or one per loop | Per loop: no shared write per response, and stalled downloads cannot starve the gateways' loops |
| Above that limit | Close the largest backlog; or the stalled ones | The largest is usually a healthy download. Those without progress for 1 s are closed, and others with a backlog get `overloaded`. Results of submissions are never refused |
| Rebuilds | Watch the heap while loading; or estimate first | Watching finds out only when the collector is already pausing the replica. The logged row count gives the estimate |
| Cuts in progress | Discard those over the budget; or defer them | A discarded cut needs a rebuild, at six times its size. They wait with their snapshots. A rebuilt cut does not wait: two replicas could each hold the cut that the other needs confirmed |

## The reserve for an end of day

`memory_full` came too late: a replica with 768 MiB refused fills at 723 MiB instead of 614, and then ran out of memory in
`eod`. The cut was not the cause; it takes 64 MB for 10 million rows. The table can double within a second, because pages
that fill evenly split together, and because a checkpoint makes each fill copy a page of 6.8 KiB. The monitor sampled every
500 ms and waited for a collection before it reported.

A second monitor now reads the old generation without a collection, every 5 ms near the limit. That alone was not enough:
fills that were already admitted still took the heap to 719 MiB. The limit therefore also leaves a tenth of the heap for
them, at most 448 MiB. Bounding the fills in flight would cost no capacity, but needs a change to admission.

| Heap, MiB | Peak with `eod`, before | After | Rows accepted before | After |
| --- | --- | --- | --- | --- |
| 768 | `OutOfMemoryError` | 80% | 5.5 million | 4.2 million |
| 1,536 | 94% | 77% | 10.4 million | 8.3 million |

With 880 and 1,750 MiB the limit falls inside a burst of splits, and the peaks were 87% and 83%. The reserve is a measured
margin and not a bound: a heap of nothing but full pages, with rows of 12 bytes in a cut, would need 25% for that cut.
