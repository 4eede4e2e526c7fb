# Cost of a fill on the sequencer

**Problem.** 8 million fills/s leaves about 100 ns a fill for admission and apply together.

`benchmarks/apply`, on a shared machine (load average 16 on 32 cores), five rounds of 4 million UUID fills with the real
history and shards: admission 138 to 199 ns, apply 664 to 710 ns, 0.1 to 0.2 bytes allocated per fill. A group of one
fill, which takes the general path, cost 4.4 to 13 us and 4 KB.

| Share of the state machine's samples | Cause |
| --- | --- |
| 27% | Index prefetch and probe, in admission and again in apply |
| 26% | Account, instrument and source lookups |
| 11% | Varint decoding |
| 9% | History append |

Two changes followed: account and instrument slots are prefetched per batch (d8c6914), and varints are decoded from one
word without a branch on their length (f68a24e). Their gains have not been measured: the one comparison run on a quiet
machine failed to build. The figures above predate both.

## The leader at saturation

On a quiet 32-core machine, `bench --rate 2500000` at 6928392 reached 1.17 million fills/s under async-profiler. The
leader's sequencer was 97% busy, which is 830 ns a fill.

| Share | Work |
| --- | --- |
| 18% | Index prefetch, in admission and in apply |
| 14% | Index probes, likewise |
| 12% | Parsing and hashing |
| 12% | Account and instrument lookups, cash, shard queue |
| 10% | History append |
| 8% | Waking threads; 6% for the disk readers, once per retry |
| 6% | Socket writes to the followers |

The first guess was that ZGC's lack of huge pages explained the cost. This profile was taken with G1 and huge pages.

| Change | Closed-loop fills/s |
| --- | --- |
| Before (3d0dba0) | 1,155,000 |
| Readers wake each other, and the leader's apply probes only the active memtable (not measured apart) | 1,376,000 |
| Session threads parse, hash and probe the frozen part of the index for admission (82f85b5) | 1,752,000 |
| The same with counter IDs | 1,834,000 |

Each row is one run of `bench --scenario overload --rate 500000 --warm-up 6s`. The first three had 10 to 23 s of stolen
CPU time. Offered twice its maximum for 30 s, 82f85b5 kept 98% with no election, and resident memory grew from 2.9 to
3.5 GB while it added 50 million IDs. The three runs with only 4 s of overload kept 91%, 87% and 83%.

Both probe changes are exact. Each stage records which memtable was active, and the next stage probes the whole index if
that memtable has been frozen since. The session threads do not probe the active memtable, because every insert would then
contend with them for a cache line.

## The state before the pipeline

`bench --scenario max-rate --rate 600000 --duration 5s` at 82f85b5 sustained only 600,000 fills/s (p99 5.7 ms). p99 was
317 ms at 675,000, 21 ms at 750,000, 254 ms at 900,000 and 508 ms at 1,200,000. That is far below saturation and was not
profiled. The suspect is the cost per frame: open-loop gateways send each fill at once, and a run of fewer than 12
commands is not screened. The run predates the client's pacing of small batches.

Saturation is 570 ns a fill. The targets need 400 ns with UUIDs and 125 ns with counters, and deduplication with history
alone costs 184 ns ([deduplication](deduplication.md)). Apply was 55% of the profile above, about 450 ns, and a follower
does all of it. The next step is therefore to parse and probe each entry on a worker thread while it waits for its commit.
Counter IDs need a different index, ranges per source, since hashing them discards their order.
[apply-pipeline](apply-pipeline.md) continues from here.

## Retries

A retry was decoded into objects, as was its original, and a connection read from disk for one run of 128 commands at a
time. Now equal bytes prove a duplicate, a block search resumes at the last match, and the following runs start their reads
early: 8 KiB ahead, or 128 KiB for a connection that is alone. [csv-loading](csv-loading.md) has their joint gain. Beside
the replay of 1.1 million fills at 352,000 a second, the other gateways' p99 rose from 2.7 to 3.8 ms
(`--scenario day-replay --fills 30000000`, one run at 6928392).
