# Threading modes

## Problem

In 0.1.0 a session loop migrated between its own thread and that of another polling loop, steered by the duration of its
sweeps and a meter of its input. That saved two cores, for a target that has been withdrawn. A prototype put the cost at
0.25 ms per fill, and the meter ignored any burst below 1 MB. The design took six tuned constants, and a test that depended
on the scheduler. It also polled under a CPU quota of 8 cores or more.

## Options

The main job on one virtual machine with 32 AMD EPYC cores and JDK 17, for 10 s after a warm-up of 5 s; one of the polling
runs took 30 s. Each value is one run. Steal is the CPU time that the host withheld during the whole run.

| Design | p50, ms | p99, ms | Leader's cores | Steal, s |
| --- | --- | --- | --- | --- |
| 0.1.0 | 0.88, 0.87, 0.84 | 1.6, 1.6, 1.7 | 2.5 to 3.1 | 1.2, 0.1, 0.6 |
| Migrating loops, just before this change | 1.34, 0.61, 0.82 | 6.7, 1.3, 2.0 | 2.4 to 2.6 | 44, 0.1, 0.5 |
| `polling`, by itself | 0.56 | 1.5 | 4.5 | 0.3 |
| `polling`, with [the changes for bursts](recent-copies.md) | 0.59, 0.57, 0.61 | 1.5, 1.3, 1.4 | 4.5 | 1.0, 0.5, 0.1 |
| `blocking`, with those too | 1.34 | 4.3 | 3.4 | 8.2 |
| `shared`, with those too | 1.79 | 3.7 | 1.6 | 3.6 |

`polling` gains about 0.25 ms at p50 for two more cores. The run of 0.61 ms with migrating loops had the fastest disk of the
table, with a sync of 0.13 ms against the usual 0.2. The target of a p99 under 1 ms is missed.

A replica selects its mode once. It infers a quota when the JVM reports fewer cores than the affinity mask allows, which
needs no parser for either cgroup version. That inference has a unit test, but was not run under a real quota. The migrating
loops are in commit 00e4e5d.

## Costs elsewhere

The median cut seemed to rise from 16 to 20 ms, but those runs had three cuts each. With a cut every 500 ms, the median and the
slowest were 15.6 and 28 ms for 0.1.0, 17.0 and 24 before the change, 15.8 and 24 after it, and 17.4 and 28 with the later
changes. Killing the leader left a gap of 44 ms before and 47 ms after, in one run each.

The benchmark's figure for idle cores was 0.06 to 0.09 in most runs, before and after; the target is 0.05. Two runs
afterwards showed 0.13 and 0.41, for a reason that was not found.

## The workarounds, one at a time

One run each, in `polling` mode. All stay. `HeapHeadroom` was not measured.

| Removed | Figure | With it | Without it |
| --- | --- | --- | --- |
| Disk CPU tuning | p50; p99, ms | 0.57; 1.3 | 0.68; 1.8, with 2.4 s of steal and a slower sync, so inconclusive |
| Pre-touch | p99; p99.9, ms | 1.3; 10 | 4.9; 30 |
| Warm-up cluster | Gap after a kill, ms | 47 | 94 |
| BoringSSL | p50; p99 with TLS, ms | 0.61; 1.4 | 0.68; 2.3, with a slower sync, so inconclusive |
