# Why 20 million rows delayed fills

## Problem

With `--rows 20000000 --instruments 1000000 --gateways 300` the acknowledgement p99 was 15 ms, 8 times the main job's. This
entry is about the rows; [fill-latency.md](fill-latency.md) has the gateways. With 30 gateways, 365864c had a p99 of 6.0 and a
p99.9 of 25 ms. Most 100 ms buckets of `--timeline` were near 2 ms, so lookups in the larger tables were not the cause.

## Causes

We matched the slow buckets with the safepoint logs of all four JVMs and with a trace of `sched_waking` and `sched_switch`.
The runs took 6 to 10 s on an idle 32-core virtual machine whose host was at times contended. One run's p99 cannot separate
the changes, so the table shows the symptom that each one addresses.

| Cause | Change | Before | After |
| --- | --- | --- | --- |
| The generator holds 1.5 GB but had touched 0.8, so its collections promoted into untouched memory | It touches 64 more bytes per row | Pauses of 10 to 20 ms | 3 to 4 ms |
| A replica holds 3.3 GB and had touched 1.3. Copying 30 MB took 22 ms instead of 2, nearly all system time | `HeapHeadroom` | Pauses of 4 to 38 ms, 5 of 7 over 12 | 3 to 7 ms |
| The checkpoint writer wakes on the CPU of the disk's interrupts, where the log writers are pinned, and computes there | Tried by script only: other threads avoid that CPU. Timed together with the next row | Buckets of 2.2 ms during a checkpoint | 1.4 to 2.0 ms |
| Each checkpoint copied the catalogs into a buffer that doubled in untouched memory | `GatherBuffer` | A bucket of 8.3, 9.3 ms at its start | 4.6, 2.6, 2.8 ms |
| G1 faults in a slab's first and last page under its allocation lock, and up to 8 threads queued there | `Slabs`: no filler, and one thread at a time | One stall of 82 ms without a safepoint, during a cut | Not seen again |

The last cause is inferred: no stack of that stall was taken.

At b3c6f3d, with default settings and 300 gateways, 25 s had a p50 / p99 / p99.9 of 0.69 / 2.93 / 7.4 ms and a slowest cut of
108 ms. The main job just before it had 0.74 / 2.59 / 8.1 ms and 15.6 ms.

## Touching memory ahead of the heap

| Option | Why it was or was not chosen |
| --- | --- |
| A larger `pretouch_mb` | Every small book would hold the memory of a large one, and start later |
| Allocating and dropping arrays again as the heap grows | They occupy the touched regions until after the next collection has promoted, and are zeroed while a safepoint waits |
| A higher tenuring threshold | It only postpones the promotion |
| `madvise(MADV_POPULATE_WRITE)` | Chosen. The fault happens in native code and under no lock of the JVM |

Only the last was built. The headroom is a fixed 128 MB, which adds 0.13 bytes per ID at a billion IDs. Growth that is faster
than one thread's page faults, such as the first cut of a large book, still overtakes it.

## Deleting the previous checkpoint

For half a second after each checkpoint the buckets were at 3 to 5 ms, while three replicas discarded 230 MB each on one disk.
A script that synced 4 KiB beside three such deletions gave:

| Step | Duration | Sync p99, ms | Time beyond 1 ms per sync, in total |
| --- | --- | --- | --- |
| 4 MiB | 0.5 s | 1.9, 1.7 | 61, 46 ms |
| 1 MiB | 0.9 s | 0.9, 0.9 | 4, 5 ms |
| 512 KiB | 1.3 s | 0.6 | 6 ms |

The step stays at 4 MiB. The smaller one would save 0.15% of the time between checkpoints, but on a busy disk it deleted only
60 MB/s, which is less than a replica writes at its highest rate.

## Repeated runs

The single run above met the target only because its main job was noisy. In three alternating pairs the p99 was 4.9, 5.4 and 6.6 ms,
or 2.8 to 3.9 times the main job's, so the target is missed. The median was 1.2 to 1.4 ms against 0.6 to 0.9. Cuts of 125 ms cover 4% of
the time, enough to set the p99, but no control run without cuts was made.
