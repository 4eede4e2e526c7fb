# Serving within 3 s of a start

## Problem

[restart.md](restart.md) made a voter vote early, but it served only after replaying up to 8 million commands. At peak on
8-core machines that took 3.9 to 11.4 s, and a kill of all voters stopped fills for 6.6 s.

## Where the time goes

One replica with 23 million IDs and 1.9 million commands to replay, on a busy machine, told to use 8 cores:

| Phase | s | Change |
| --- | --- | --- |
| JVM, command line, certificates | 0.6 | None |
| Checking the log | 0.7 | Reads of 1 MiB instead of 256 KiB, since no sync can queue behind them yet. Not measured alone |
| Loading rows and ID index | 1.15 | None |
| Reading the log again, for the `JOIN`s that a resumed voter checks | 0.45 | The log check notes their indexes: 0.007 s |
| Replay | 0.8 | Was up to four times as long; see below |

With peers, the sequencer also stalled for 0.3 s to load BoringSSL. That now happens during the log check.

## The checkpoint interval

| Option | Verdict |
| --- | --- |
| Every 2 million commands | Two checkpoints a second at the highest rate, and 280 MB every 8 s for 20 million rows |
| A formula of the row count | Ignores a slow disk |
| 2 million commands, but at least 8 s and 8 times the previous write, and at most 8 million | Chosen. From 1 million fills/s nothing changes |

Only the first checkpoint in each 4 million positions is retained, so retained checkpoints double. A run of 110 million bursty
fills had 510 MB of them, under 5 bytes per fill. History has four times as many segments at peak.

## What did not help

Three idle 8-core machines, 32 million IDs, seconds until serving, one run each:

| JVM option | Machine 1, 2, 3 |
| --- | --- |
| None | 2.95, 3.52, 3.91 |
| `CICompilerCount=8` | 3.17, 3.77, 4.05 |
| `CompileThresholdScaling=0.3` | 3.24, 4.36, 5.07 |
| `-TieredCompilation` | 3.23, 4.29, 4.09 |
| `TieredStopAtLevel=1`, which is too slow for the rest of the day | 2.70, 3.51, 3.24 |

Until it serves, the first machine's process uses 15 s of CPU: 6.0 in the compilers, 2.8 for the ID index, 1.8 in the shards
and 2.2 for parsing and applying. Under load, the catch-up and the network compete for the same cores, and loading takes 1.8 s
instead of 1.0.

I did not build a bulk load of the rows. The index loads beside them and takes nearly as long, and longer later in the day.
Overlapping the load with the log check would save about 0.3 s on an idle machine, but the load depends on the log's base.
[availability-table.md](availability-table.md) has the results.
