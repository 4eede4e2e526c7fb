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
