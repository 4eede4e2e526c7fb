# A gateway resends its day

## Problem

A replay ran at about 100,000 fills/s, because the sequencer looked up one batch at a time beside other gateways. The gateway's own new
fills waited behind it, in the client's queue and on its connection. The target is 1 million/s with normal latency for new fills.

## Decisions

- **A second client.** `getReplayClient` has its own connections and sequence numbers. A priority flag on one connection would have
  broken the promise that a client's commands apply in order. Both share one history token, so a checkpoint of the gateway covers the replay.
- **Lookups on the reader threads**, as for [any retry](session-copies.md). A large frame is prepared four batches at a time, so the other connections of
  its session thread keep their turns.
- **No digest.** Comparing a hash of the day would need no reads, but would return no positions and would not locate a conflict.

## Measurements

`--scenario day-replay` with 20 or 30 million fills, on one 32-core machine whose three replicas share a disk. One run each, on different hosts.

| Design | Batches in flight | Fills/s | p99 of new fills, against before |
| --- | --- | --- | --- |
| Reader threads that read ahead 128 KiB; a contended host | 3 | 304,000 | 1.06 |
| The same | 8 | 608,000 | 2.27 |
| Reads of only the blocks that the index names | 2; 4 | 274,000; 433,000 | 1.29; 1.29 |
| ... which a random retry in the batch no longer evicts | 8 | 793,000 | 2.21 |
| The default, with 12, 36 and 55 s of steal | 12 | 1,069,000; 582,000; 663,000 | Unusable baselines; p99 5.8, 17 and 15 ms |

A batch takes over 1 ms, because its two or more reads queue among the replicas' syncs. So the rate follows the batches in flight, and so does the
disturbance: the median commit rose from 0.49 to 0.93 ms with 8. Between machines two followers can commit without the leader's disk, so the default is 12.
On one shared disk, no setting reached both the rate and normal latency.

Those fills were loaded at full speed and lie together in the history. If 30 sources alternate fill by fill, a 4 KiB block holds under three of one
source, and 1 million/s needs 1.6 GB/s of reads, about this disk's limit. Such a replay reached 535,000/s on a busy machine, against 97,000 before.
