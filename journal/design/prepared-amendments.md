# Amendments and opening positions off the sequencer

**Problem.** In 0.3.0 a cancel or correction cost the sequencer 16 µs, and a fill 0.4. With 20% amendments a cluster reached
267,000 commands/s, or 130,000 if they named old fills. Opening positions reached 194,000/s (earlier measurements).

## Where the time went

`benchmarks/apply` under async-profiler, on a busy machine. An amendment took 2 µs in admission and 7 to 9.6 in apply, and
allocated 11 to 13 KB. No single cause dominated, so trimming the general rules could not have given a factor of five.

| Share of the sequencer's samples | Work |
| --- | --- |
| 35% | `stageOnTimeline`: streams, maps, and a correction that is staged twice |
| 19% | Admission: futures for four lookups, of which three find nothing |
| 10% | Finding and decoding the original again |
| 10% | Rows and history records |
| 9% | Looking for pending amendments, of which there are none |

## Design

For the first amendment of an unamended fill, the row changes and all three records depend only on the two trades and their
instruments' units. `BookingResolver` computes them on the thread that resolves the batch, a session loop or a `prepare` thread.
If the original is on disk, a history reader finds it and computes them, eight to a task. If it applied after the batch was
resolved, the sequencer computes them.

The sequencer checks what can have changed: both dates are open, the identity and the first revision are absent, no pending
amendment names either trade, no split, expiry or opening follows the fill, and the bounds exclude overflow. It inserts time,
principal and position, and appends. Every other case, and every rejection, takes the general rules, which get the original that was read.

| Option | Outcome |
| --- | --- |
| `StatelessRules` calls `Chain`, `Delta.of`, `evaluateExecution` and the record encoders | Chosen: each rule and layout has one copy. It costs 1.8 to 2.9 µs and 2 to 3 KB on other threads, a third of it the lookup |
| Flyweights and integer arithmetic, as for fills | Not built. It would repeat the decimal normalization and three layouts to save about 1 µs that is parallel already |
| Prepare later amendments too | Not built. Their outcome depends on the chain's latest revision, which can change until apply |

Opening positions take the same route. Their check needs the row's first trade date, for which the sequencer applied the row
thread's whole queue. It now reads the table and compares the keys of at most 2,048 queued deltas.

**Wrong guess.** The drain was taken to be the cost of a first load. It was 28% of the samples there, because each opening drains
one delta; the general rules and admission were most of the rest. It matters between fills, where an opening drained hundreds.

**Wrong guess.** Amendments were taken to limit the fault check's replay. They are 0.8% of its operations, and most are early,
chained or repeated, so they keep the general path.

## Measurements

A quiet 32-core machine, three runs of each version in turn. "After" has the amendment path, the opening path and the
preparation of fills after a declined one. Three replicas share one disk. The closed-loop generator keeps 60,000 commands in flight
and checks statuses only. It picks each original at random, so about a tenth of its amendments of recent fills are not the first.

| | Before | After | Target |
| --- | --- | --- | --- |
| Plain fills, million/s | 3.05, 2.91, 3.84 | 3.03, 3.83, 2.97 | |
| 20% amendments of the last 100,000 fills, thousand/s | 332, 343, 352 | 671, 743, 700 | 1,000 |
| 20% amendments of any of 14 million fills | 147, 174, 162 | 166, 182, 168 | 500 |
| An opening position on the sequencer, µs | 3.16, 3.12, 3.00 | 2.01, 2.06, 2.02 | |
| The fault check's mix, 8 million commands, thousand/s | 1,105, 1,159, 1,151 | 1,269, 1,237, 1,275 | 2,000 |
| Its last quarter | 1,342, 1,443, 1,506 | 1,564, 1,664, 1,634 | |

The last two rows drive the state machine as `EntryPreparer` does, without a log or planning ahead, so they are not comparable with a
replica's 540,000 to 630,000/s. Both versions ended with the same digests.

Each change by itself, on the busy machine, from one run each. These are CPU times or shares of the sequencer's samples.

| Change | Before | After |
| --- | --- | --- |
| Prepared amendments: admission and apply of a cancel; of a correction | 9.2; 11.6 µs | 1.3; 1.9 µs |
| The same, per command with 20% amendments | 3.6 µs | 0.6 µs |
| Prepared openings without a drain: their share of the fault check's mix | 17% for the drain alone | 8% in all |
| Preparing the fills after one that the resolver declines: spans in that mix | 25% | 18% |

A profile of the closed loop then showed two costs of the new path itself on the leader's sequencer. Prefetching took 12%, because
admission loaded the records' bytes too. Waking readers took over 6%, for originals that had applied between resolution and admission and
were in memory. Admission now prefetches only keys, and plans such originals itself. The table above predates both changes.

`bench --amendments 20 --rate 1000000 --warm-up 7s --duration 5s` sends only first amendments, with UUIDs, and verifies them. It reached
723,000 and 701,000/s before those two changes, and 786,000 and 703,000 after, which is within the noise. A third run of each, on a
contended host, was stopped after 35 s. **So the target is missed even without later amendments, and that run has not been profiled.**
One run with `--amended-fills any --rate 500000` reached 237,000/s, verified, while the shared disk completed 70,000 to 93,000 reads/s.

## What stands in the way

- **Later amendments** still cost about 11 µs. In a profile of the closed loop they took 17% of the leader's sequencer in apply, and 25% of a follower's.
- **Old originals** cost every replica one random read each: 100,000 reads/s at the target, or 300,000 on one shared disk. The rate did not
  move with the sequencer's cost, which suggests the reads. The leader could put the original's 30 bytes into the log entry, so that only it reads.
- **Opening positions** spend 63% in the row lookup: a cache miss in the page, and the scan of the queue. Looking up a batch's rows together
  would overlap the misses. A sharded cluster still refuses them.
- **The fault check's mix** takes 460 to 500 ns of the sequencer per command once compiled. Over 40% of that is the 2% of commands on the general
  path, a third of it corporate actions that drain the row threads.

## Equality with the general rules

`PreparedBookingTest` resolves, preloads and applies each batch at three random times, and hides half of the originals from memory.
It compares results, records, digests and checkpoints with a state machine that takes no fast path: unsharded, sharded, and across
an upgrade. Nine of the fast paths' conditions and steps were disabled in turn. The random test detected seven. A pending cancel that only the
correction matches, and an opening of a retired row, got tests of their own.

## Reverted: preparing the fills after a declined one

`PromisesTest` found invalid fills answered `unknown` with `out_of_order` instead of their rejection; it passed at the parent of that commit. `PublishedBatch` takes
every fill below `FillEffects.getEnd()` as one that other connections may copy, and that range had come to include declined fills. The figures above that include this step
were not measured again. A second attempt must make `PublishedBatch` skip them.
