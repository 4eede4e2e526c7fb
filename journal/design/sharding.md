# Sharding: one log, with the rows on shard servers

Figures marked *earlier* were measured on release 0.3.0 (commit 4d49d120), and *prototype* ones on
[experiments/partitioning](../../experiments/partitioning), before any of this design was built. Most earlier figures are of one run.
The machines were virtual, with 8 cores and 32 GB, a tunnel for a network, and hosts that stole up to 4 cores, so tails are noisy.

## Problem

A clearing firm needs about 500 million rows and 1 million fills/s. That is 250 times the state that Ruthven was built for, and 4 times
the rate. The row count is an estimate of 10 for each of 50 million accounts.

In 0.3.0 every replica holds every row. The rate is sufficient: three voters on separate machines sustained 2 million fills/s and saturated at
2.3 to 2.5 million, on the leader's sequencer thread (*earlier*). The state is what fails.

| *Earlier*, one busy 16-core machine, 250,000 fills/s | 20 million rows | 60 million | 200 million | 260 million |
| --- | --- | --- | --- | --- |
| Replicas x heap | 3 x 7 GB | 3 x 14 GB | 1 x 48 GB | 1 x 48 GB |
| Cut | 0.17 s | 0.78 s | 1.3 to 2.1 s | Fails |
| Checkpoint | 0.27 GB | 0.77 GB, 22 s | 2.45 GB, 51 s | Not measured |
| Idle restart | 19 s | 34 s | 85 s at 138 million | 146 s |
| Past cut | 17 s | Refused | Refused | Not measured |
| Read one instrument | 1.4 s | 3.9 s | 28 s | Not measured |

Some causes are local: the manifest of a cut ends at 256 million rows, the page pool frees no slab, and reads scan instead of using an index.
Three would remain after those fixes:

- **Memory.** A row took 55 bytes of heap after a restart and 145 under load. 500 million then need 28 to 73 GB on every voter.
- **Cut delivery.** Between machines, 100 million rows took 2.1 s, and six TCP streams need 1.6 to 2.8 s for those bytes (*earlier*).
  The target is 1 s for five times as many, so many machines must send and many must receive.
- **Work that grows with the book.** Each checkpoint writes all rows, 306 bytes per fill at 200 million. A split stops all accounts for about
  0.8 s per million holders; one with 5 million caused two elections.

## Options

| Option | Scales | Cost | Evidence |
| --- | --- | --- | --- |
| Larger voters | Memory | Cuts, checkpoints and restarts still grow with the book | *Earlier*, above |
| Learners that each keep a part | Reads and rendering | Voters still hold every row | Reasoning |
| One group for each range of accounts | State and rate | A cancel or a conflicting retry need not name its account, so two groups would decide each fill | Reasoning |
| One group for each set of sources, with partial sums | Rate | A row is stored once per group, and every read visits all groups | Reasoning |
| Groups merged by epoch, without a root | State and rate | Any group's failover stops all fills | Reasoning |
| Groups by source under a root log, and shards | State and rate | Slower acknowledgements, and more ways to lose cuts | *Prototype*, below |
| **One group, and shard servers** | State and cut delivery | The rate of one leader; rules that read a row must fetch it | Chosen |

### Groups under a root log

Each group replicates and deduplicates its own sources. A root group gives their batches global positions, and shards apply the row changes.
The prototype ran on up to 59 machines, in phases of 1.5 to 5 s. It has no elections, TLS, checkpoints or amendments, and spends
0.24 µs of leader CPU on a fill where the product spends 1.8, so its rates are upper bounds.

| *Prototype*: groups | 1 | 2 | 4 | 8 |
| --- | --- | --- | --- | --- |
| Closed loop, million fills/s, each run | 1.9, 4.1, 4.0 | 5.9, 5.6, 6.4 | 11.3, 12.7 | 24.3, 20.0 |

The sum scales only while each group runs at its own speed. With equal shares the slowest machine decides: on 8 groups the acknowledgement
p99 was 204 ms at 4 million fills/s, 637 ms at 8 million and 1.1 s at 12 million. One group's limit, found by elimination, was the single TCP stream
from its leader to a follower.

| *Prototype*: how the root orders a batch | Added to a p50 of about 4.7 ms, at 250,000 fills/s |
| --- | --- |
| After the group has committed it | 4.1 ms |
| While the group replicates it | 2.1 ms |
| The same, and every root replica answers | 1.3 ms |

The two faster forms can order fills that a failed leader never replicated, which the prototype does not handle. A root leader with 3 cores of
steal time raised every group's p50 from 5 ms to between 11 and 21.

## Choice

One Raft group keeps deciding every result. Shard servers evaluate no rule: each slice of accounts is a function of its checkpoint and the history.

- No user that we found needs more than one leader's rate. Several groups would charge every fill 1.3 to 4.1 ms for capacity that nobody uses.
- With several groups, all shards stop at a batch of a group that has lost every replica with it, and so do all cuts. A fill group that spans sources
  needs another protocol. With one log, the existing rejoin rules, their model and the simulator still apply.
- Both designs have to fetch remote rows for overflow checks, openings and corporate actions. One log needs that mechanism once, for one decider.
- Slices, feeds and digests would stay if groups were added later.

What we accept: bursts above one leader's rate queue, and a download of all rows may miss 1 s.

## What the prototype says about shard servers

| *Prototype* | Median / slowest cut | Consequence |
| --- | --- | --- |
| Digest cut, 8 shards, 2 million rows | 35 to 45 / 68 to 106 ms | |
| The same with 200 million rows | 35 to 42 / 61 to 64 ms | The slowest machine decides, not the row count. Consumers should keep a live copy and compare digests |
| Download of 200 million rows from 8 shards; from 16 | 1.2 / 1.6 s; 0.8 / 1.2 s | 500 million need more than 16 senders |
| From 8 shards on the voters' machines | 2.9 / 4.3 s, with an acknowledgement p99 of 194 ms instead of 60 | Shard servers get machines of their own |

A row change in a table of 25 million rows cost 77 ns, 94 with a 128-bit non-cryptographic digest, and 259 with SHA-256 (*prototype*). So the
incremental digest is not cryptographic, and SHA-256 covers only the rendered bytes.
