# Preparing fills and finding retries on other threads

## Problem

One mutable object carried a batch through parsing, resolution and results, and any class of the booking rules could write its fields.
Exactly-once depended on the order of two calls: a resolver had to obtain the filter of new keys before it probed the old ones. Swapping
them failed no test. And only the sequencer could look up a retry, which took a fifth of its time at the highest rate in a prototype's profile.

## Stages

| Option | Why it was or was not chosen |
| --- | --- |
| A new immutable object for each stage | Several allocations per frame |
| One read-only interface over the reused objects | It would repeat about 30 signatures, and a cast defeats it |
| Reused stages whose mutators are private to `state.prepare` | Chosen. Outside the package, `PreparedBatch` can be read, emptied and given results |

## One view of the index

The active memtable, the frozen ones, the packed table and the filter of new keys are now one `IndexView` behind one volatile reference.
A probe returns the filter of the view that it has searched, so there are no two calls to swap. If the view changed meanwhile, the
probe is repeated. `IndexProberTest` enumerates 1,024 schedules of the owner's freezes, merges and recycling around a prober's reads of
the view, and races real threads for the rest.

Session threads also read the active memtable. Its insert used to carry a displaced entry in a register, so a reader could miss that entry.
A missed fill would only be slow, but a missed amendment would drop `cancelled` from a retry's answer. Entries now move from the end of
their cluster, so each is always in some slot. A seqlock around every insert would have made readers retry constantly.

Two races showed up on paper, and fix the order of the reads in `RetryMatcher`:

- A fill whose cancel is pending writes its own record before that of the cancel. Only originals up to the last completed batch count.
- Closing a date drops the amendment's entry. The date is therefore checked last.

## Counter ranges are removed

`benchmarks/history` with batches of 128 from one source, at 29 million IDs; nanoseconds per fill in three runs on 8 cores.

| IDs | Probe of new keys | Append | Probe of old keys, on workers | Index with memtables, B/ID |
| --- | --- | --- | --- | --- |
| UUIDs | 48, 38, 48 | 50, 44, 47 | 102, 89, 101 | 9.9 |
| Counters, as ranges | 14, 18, 13 | 33, 51, 37 | 27, 40, 29 | 3.7 |

So they did pay in a bulk load, contrary to what we expected. But a range starts only after 8 consecutive counters, and at the peak of
250,000 fills/s a frame has two or three fills. Only the sequencer could read them, so a gateway that resent its day took the slow path. Making
them concurrent would have added to 500 lines that no target needs. They are kept as a patch (`experiments/counter-ranges`). An index file
of release 0.1.0 that has ranges is rebuilt, at about 20 million IDs/s; the hash function is unchanged, so all others stay valid.

## The second pointer mode stays

Without it a billion IDs take 9.7 bytes each, against a target of 8 ([id-index-at-scale](id-index-at-scale.md)); we did not repeat that
measurement. But it tripled the reads of every retry from 134 million IDs on, where memory is not scarce. We tried starting it when the table would
exceed a sixth of the heap, at 537 million IDs at the latest. That failed: `bench --scenario full-day --replicas 1`, at 4 million fills/s
on 32 cores, stopped at 551 million IDs until the client's timeout. The likely cause is the conversion of a table four times as large, during
which apply pauses; it was not profiled. The threshold is 134 million again.
