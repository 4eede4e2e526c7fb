# Allocation per frame

## Problem

The leader allocated 130 MB/s, over 90% of it in objects per frame or log entry. Its collections set the p99.9 of 4 ms.

## Changes

| Site | Share of the leader's allocation | Change |
| --- | --- | --- |
| Decoding a frame into records, and copying its commands | 29% | A reusable `SubmitHeader` and buffer |
| Submissions, batches and their callbacks | 27% | Reused by their session loop, unless they failed: the sequencer may still hold those |
| Results | 6% | Written directly into the response frame |
| Task lists and queue nodes | 10% | Reused lists, and a queue of linked arrays |
| Boxed file descriptors in the selector | 2% | `AutoBoxCacheMax` |

The client reuses its frames, callbacks, results and timers in the same way. The leader now allocates 21 MB/s: 8.5 of log entries,
which the log's cache and writer share, 8.4 by which the history and its index grow, and 4 of small objects, mostly Raft messages.

Rarer collections did not lower the p99.9: it stayed at 6.3 ms in one run, because the first collections after loading took 14 to 19 ms.
With [the concurrent collector](concurrent-collector.md) it was 2.2 ms, so entries and Raft messages were not pooled.

## Idle replicas

An idle leader with 30 clients used 0.06 to 0.09 cores. Each client asked each replica for its status more than once a second, to keep
the connection open. That took 29% of the idle sequencer's time, plus two wake-ups. The session thread now answers a `Ping`, and most
runs show 0.03 to 0.05 cores. Single runs showed up to 0.26; in an idle profile the compiler took a quarter of the time, so it is the likely cause.
