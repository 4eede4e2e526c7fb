# Why a cut delayed fills

## Problem

The acknowledgement p99 in the second after a cut request was 1.9 times that of a run without cuts, although no step of a
cut is on a fill's path. All runs below are single runs of `benchmarks/cuts/disturbance.py` or its prototype, on otherwise
idle 32-vCPU virtual machines whose hosts had other tenants.

## Cause

We suspected collections, first touches of memory, and the generator's comparison of the cut. But only the 100 ms of the
request were slow, in nearly every cut, while collections were far rarer and resident memory did not grow. The delay was
about 4 ms, a time slice. Over 30 threads worked on a cut, and a thread that becomes runnable on a busy core can wait for
the end of the slice, whatever the nice values. We inferred this from the effect of yielding and took no scheduler trace.

The p99 is the median over the cuts, in ms. Compare it only within a row.

| Variant | Render threads | p99, first 100 ms | p99, later | Cut p50 / max |
| --- | --- | --- | --- | --- |
| b054972 | 8 | 5.6, 5.2 | 1.8, 1.9 | 34 / 64, with the next two rows |
| Render threads in `SCHED_IDLE` | 8 | 5.9 | 3.0 | |
| Every thread of a cut in `SCHED_IDLE` | 8 | 4.0 | 2.4 | |
| The same | 2 | 3.0 | 1.9 | 64 / 86 |
| [Encoded pages](encoded-pages.md) of 64 rows; 3 client threads instead of 6 | 8 | 5.1 | 1.8 | 24 / 30 |
| And each thread yields between parts; 1 bulk thread | 2 | 2.6 | 2.0 | 45 / 53 |

Less work alone made the cut faster and left the delay. The last row changes two things, so the share of yielding is not
isolated. Yielding needs no native call, unlike `SCHED_IDLE`. It costs time on a saturated machine, where each yield gives
away a slice: at a load average of 55, two runs with different fill rates had median cuts of 106 ms before and 185 ms after.

## Result

a6e6bd7, with pages of 256 rows, 4 render threads and 2 bulk threads. A cut every second puts every fill in the second
after a request.

| Options | Ack p50 / p99 / p99.9 | Cut p50 / max |
| --- | --- | --- |
| `--duration 20s --cut-interval 1s` | 0.96 / 2.88 / 6.75 | 25.6 / 32.6 |
| `--duration 14s --cut-interval 0` | 0.86 / 1.91 / 5.21 | |

The p99 is 1.5 times the control's and still misses 1.25. The host kept the vCPUs waiting twice as long per second in the
first run; whether cuts cause that or other tenants did is unknown. The median cut is 2 ms of commit, 18 of render, 2 of
confirmation and 3 of transfer. The leader's single thread renders in 46 ms, so four threads should need 12. A trace on a
busy machine put about 4 ms in the serial steps that run once per cut, of which 0.5 ms are on the sequencer.

## Bursts

| Scenario | Before: p99, slowest cut | After: p99, slowest cut | Baseline p99 |
| --- | --- | --- | --- |
| `many-cuts`, a6e6bd7, one burst | 191, 1,413 | 6.3, 226 | 2.2 |
| `new-rows`, 6bf1369 | 134, 235 | 12.2, 72 | 4.1 |
| The same with the generator's heap pre-touched | | 7.3, 92 | 4.3 |

We had guessed that the slowest of 16 cuts was evicted. In fact the leader admits all cuts that arrive before the first
applies, while replicas rendered only 8 and rebuilt the others from a checkpoint. They now render 32. `new-rows` also triples
the fill rate, and its p50 is 3 ms.

## Not measured on an idle machine

- The replay of an old cut now yields too. Before that, on a busy machine, it raised the p99 from 13 to 35 ms without any
  growth of resident memory.
- Reference sections are now stored in slabs, so that the first collection after a large cut need not copy them. A run with
  20 million rows verified, but at a load average of 50.
- Stalled readers.

## Bursts, traced

A scheduler trace of `many-cuts` showed sequencers waiting up to 1.8 ms behind shard workers that copied pages, so a shard's
batches are now a quarter as long while a snapshot is open. That change was not timed by itself. Each figure is one run, in ms;
the earlier runs of a row kept other threads off the disk's CPU by script.

| Scenario | p99 | Baseline p99 |
| --- | --- | --- |
| `many-cuts`, before that change | 3.6 | 3.1 |
| `many-cuts`; last run 79d091b | 3.2, 3.7 | 1.9, 4.3 |
| `stalled-reader`, 79d091b | 2.4 | 2.8 |
| `new-rows`; last run 79d091b | 15.7, 6.1, 8.0 | 1.6, 1.3, 3.5 |

`new-rows` still misses 2 x. Its one second holds three times the fills, 30 to 58 cuts and a checkpoint, and the busiest replica
uses 6 to 7 cores. The cached cuts add about 700 MB, faster than [the heap's headroom](large-books.md) is touched. In the second run,
nine buckets of 100 ms were at 2.0 to 2.6 ms, and one at 10.4 held collections for class metadata, which are now off.
