# Row digests in the state machine

## Problem

A shard server's rows come from the history and the feed. A bug in either would give all three copies the same wrong rows, and their equal reports
would confirm them. The voters therefore need a digest of the rows that takes another path, and it must not slow an unsharded cluster by more than a tenth.

## Where the terms come from

Every change of an amount already passed through `OverflowGuard`, except a removal, which went straight to the table with only its account IDs. A retirement moves the
row's cash to a cash instrument, so without the removal's term the digest counted that cash twice. `RowRemovals` now takes the negated amounts. It and `DeltaSet` sum
their terms on the worker that plans the action, so the sequencer adds 256 numbers however many rows change.

## The fast path

`benchmarks/apply`, new fills in batches of 100, nanoseconds per fill in the apply stage, which runs on the sequencer. The machine had a load of about 23 on 32 cores.
Separate processes varied from 54 to 99 ns for one build, which hides a tenth. So all builds ran in one JVM under separate class loaders, in shuffled rounds of 20,000 fills.
Each figure is the median of 160 rounds, and each column one JVM.

| Build | | | | | Ratio to 0.3.0 |
| --- | --- | --- | --- | --- | --- |
| 0.3.0 | 62.3 | 68.0 | 83.9 | 86.6 | |
| The term as a fifth field of the prepared effects; the bucket computed in the loop that adds rows | 69.5 | 71.7 | 97.7 | 93.8 | 1.05 to 1.16 |
| Terms and buckets in arrays of their own, added in a loop of their own (chosen) | 63.9 | 67.8 | 93.6 | 89.1 | 1.00 to 1.12 |

I expected the first form to cost 2 ns, because it adds only two multiplications and an addition. It cost about 8. I did not separate the two likely causes: entries of
40 bytes instead of 32, and a longer loop body around `addDelta`. The resolve stage, which computes the terms on other threads, rose by 5 to 14% from 173 to 260 ns.

| Other commands, apply stage | Ratio to 0.3.0, each JVM |
| --- | --- |
| Cancel | 1.00, 1.03 |
| Group of two fills | 1.15, 1.09, 1.00, 1.08 |
| The same, with its rows added in one pass, and the self-contained history records of version 4 | 1.03, 1.10: no measurable gain |
| Fill, with those records | 0.99, 1.02 |
| Fill in a sharded state machine, with those records | 0.79, 0.79 |

Batches of fewer than 8 fills compute their effects on the sequencer, and so their terms too. I did not measure that case, nor acknowledgements of a whole cluster.

## No scan at the activation

The plan was to scan the rows when version 4 is activated. That would stop every sequencer at the same moment, for a time linear in the rows. Instead the digests
are kept under every version. A checkpoint of version 3 lacks them, so its load computes them in the scan that already recomputes the overflow bounds. A checkpoint of
version 4 has them, and its load trusts them, so a restart is no slower.

The risk is that a replica which restarted under version 3 and one which did not would disagree if any change bypassed the digests. `RowDigestTest` compares them
with an arbitrary-precision sum over the rows after every command, from each version, with a restore at each checkpoint. It found both faults that I planted:
a removal without its term, and a load without the computation.
