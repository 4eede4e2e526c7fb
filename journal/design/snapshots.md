# Snapshots of live books

**Problem.** A consumer that holds the book still waited for the voters' render and a second commit: 15 ms at 2 million rows, and at least
the shard servers' whole render at 500 million. The targets, for the slowest of 20, are 4 ms and 100 ms for a snapshot, and 10 ms and 500 ms
for the book's cut with verified bytes. **The two at 2 million rows are missed.** The measurements below show why.

## Decisions

| Question | Chosen | Rejected, without being built |
| --- | --- | --- |
| The book's table | `rows.slice.Slice`, so the client depends on `rows`. Digests, copy-on-write and the render exist once | Extending the client's own table, which needs `BigDecimal` per change and has no accounts |
| The book of 0.3.0 | Stays, for cuts of format 1. It alone works before version 4, and gives its listener one event per position | One book on the feed: pages have no positions or times inside them |
| Stopping at the cut | Never. A view at every marker for 2 s, at most 4 | Pausing as the old book does: a worker cannot know that another has requested a cut |
| Finding the position | The command's result or its marker in the feed, whichever is first. A worker that has seen the marker submits nothing | Always submitting: 100 duplicates, each behind the leader's queue |
| Presenting the watermark | Servers answer with their term, and the client compares. The question then overlaps the marker's way to the book | Sending the term, which only the marker tells |
| Too few servers reachable | The confirmed root, which the book fetches anyway, replaces the poll | A separate mode for pinned clients and learners |
| Damage in memory | After the root arrives, render and hash the view: 13 ns per row, in the background | Recomputing the summary before delivery: 5 million rows would spend half of the 100 ms |
| Slices | A range, as in a cut | Arbitrary sets, which no cut file can hold |

The incremental digest cannot see a bit flip in a stored row: an update subtracts the damaged term and adds another. `SnapshotScenarioTest` flips one
to show that the snapshot is delivered and its confirmation fails. The manual says so.

## Where the time goes at 2 million rows

One quiet machine of 32 cores, 3 voters, 250,000 fills/s, `benchmarks/cuts/live-books`. Commit b3f882a6 before a rebase, three runs each, 20 unmeasured requests first; ms.

| | Median | Slowest of 20 | Ack p50; p99 |
| --- | --- | --- | --- |
| Snapshot | 6.7, 6.7, 6.3 | 27.1, 15.8, 10.8 | 0.8 to 1.0; 3.1 to 13.2 |
| Cut of the book | 18.8, 15.5, 16.6 | 25.1, 19.4, 22.7 | 0.7 to 1.0; 3.9 to 5.2 |

Then with a timestamp at each step of every process, and requests 500 ms apart. Medians from the request, one run per column:

| Step | Snapshot | The voters' render delayed by 20 ms | After 800 unmeasured snapshots | Cut |
| --- | --- | --- | --- | --- |
| The leader has applied | 1.48 | 1.51 | 1.15 | 1.44 |
| The client has the position | 2.07 | 2.04 | 1.58 | 1.96 |
| A follower has applied | 2.48 | 2.56 | 2.04 | 2.39 |
| Its row threads have reached the marker | 2.90 | 3.03 | 2.40 | 2.86 |
| The marker is at the client; the view exists | 3.75; 4.04 | 3.68; 4.07 | 3.16; 3.58 | 3.65; 4.12 |
| The second voter's answer | 4.34 | 4.25 | 3.28 | |
| The book has rendered | | | | 8.08 |
| The second follower has rendered; confirmed | | | | 12.35; 13.32 |
| Delivered: median; slowest | 5.2; 9.8 | 5.3; 14.1 | **3.9; 5.4** | 14.8; 17.9 |

Three other such runs had 9.4; 14.9 and, with the delay, 6.4; 12.5, both on a noisy host, and 5.5; 10.2.

- **The limit is about 1.1 ms** (computed): a commit of 0.75, and three hops on loopback.
- **Wrong guess:** that the 17 render threads which the cut starts compete with the answers. The second design delayed them, and changed nothing.
- **Code that runs once per cut is interpreted** for the first 200 cuts. That costs 1.3 ms, in steps of 0.1 to 0.4 ms on every process.
- The rest is a chain of about ten wake-ups, of which two gaps are large: 0.9 ms until a follower applies, and 1.1 ms from there until the marker is at the client.
- **The slowest of 20 cannot reach 4 ms while the acknowledgement p99 is 3 to 5 ms**, because a snapshot contains one commit and more.
- The cut waits 9 ms for the followers' render, which merges the row threads' tables. The book, with one table, needs 4.

Not tried: the leader as the source of the marker, which would save up to 0.9 ms and load its link; snapshots in the replicas' warm-up; and a cut that
compares its hash with two voters instead of the log, which would save about 1.2 ms of 14.

A live book's feed is paced at 20 ms only on a sharded cluster. One book with all changes would otherwise meet up to 5,000 of them before each marker.

## With shard servers

One machine, commit f20e2fe2 with the timestamps, one verified run: 40 million rows, 6 shard servers, 16 books in one process, a cut per second.

| Phase; median of 20 | Half | 90% | Last | Last, in the slowest cut |
| --- | --- | --- | --- | --- |
| Marker at the shard servers | 7 | 21 | 21 | 27 |
| They have applied it | 30 | 40 | 40 | 178 |
| Snapshots delivered | 41 | 44 | 45 | 77 |
| Shard servers have rendered | 144 | 182 | 182 | 259 |
| Cuts delivered | 152 | 153 | 156 | 227 |

A snapshot takes 45 ms, at worst 77, and follows the second copy by a few ms. The books render their cuts from the marker on, on the same 32 cores, which probably
explains the 23 ms between the marker and the shard servers' summaries: it is 10 ms without books. This run says nothing certain about 100 machines.

Commit 866243cb with 20 million rows, 2 million unchanged instruments and 8 workers, alternating with downloads; every run verified:

| | Median | Slowest of 20 | Ack p99 |
| --- | --- | --- | --- |
| Snapshot | 32, 33, 33 | 41, 38, 41 | 6.8, 5.3, 6.2 |
| Cut of the books, in the same runs | 105, 100, 106 | 226, 123, 133 | |
| Download | 119, 118, 122 | 255, 152, 150 | 4.3, 3.6, 3.9 |

On loopback both kinds of cut wait for the shard servers' render. Fills suffer more beside books, whose render threads share the machine at normal priority. No run without cuts was made.

## Python

The HTTP stream has neither accounts nor reference data, so the Python book keeps those of its last cut, and a change of them shows as another membership digest or
reference hash. It then downloads. Recomputing the digests would need NumPy's modular multiplication over every row, so it keeps them per change, with a sorted array of keys
for the rows that appear and disappear. Its decimals have fixed scales; the modulus is prime, so a multiplication by a power of ten, or its inverse, gives the unscaled residue. It was not timed.

## Found by the simulator

Seed 86 of 150 repeated a feed page on a cluster of one voter. One refusal is then a majority, so the subscription ended and the book stopped for good. The book now subscribes again.
