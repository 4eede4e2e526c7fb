# Recovery from a fault at 250,000 operations/s

The target is full progress within 15 s of each fault's end. Faults without a restart meet it. A restart misses it, at 15 to 40 s, because a cold JVM replays the
fault check's mix little faster than it arrives. `bin/check-faults` now prints that time, and `--max-recovery` bounds it. No product code changed.

## Measurements

A quiet 32-core machine, with 3 voters, 2 learners and the recorder on it. Each figure is one fault. The time ends once every server is active, every gateway, stream and live book has advanced, and a cut has arrived.

| Fault | Full progress, s | Longest acknowledgement gap, s |
| --- | --- | --- |
| `SLOW_PROCESS`, `SLOW_LINK`, `PAUSE`, `PARTITION` | 0.4, 0.8, 1.8, 2.3 | 0.5, 1.3, 0.3, 0.6 |
| `TERMINATE` | 15.3, 24.1 | 0.3, 3.3 |
| `KILL` | 16.2, 39.7 | 2.0, 3.7 |
| `EMPTY_DISK`, `OLD_DISK` | 18.9, 20.4 | 0.3, 0.3 |
| `KILL_OTHERS`, `KILL_ALL` | 29.0, 30.5 | 5.7, 10.8 |
| `LEARNER_DISKS` | 38.5 | 1.1 |

Three of the four runs were stopped before their histories were checked, one of them during a `STALE_MAJORITY`. The fourth had 12 million operations and no violation but the two recovery times.

## What stands in the way

The restarted follower of the fourth run loaded its checkpoint in 0.7 and 1.1 s. It then replayed 3.8 million positions in 12.5 s, and 9.0 million in 20.5 s: 306,000 and 441,000/s, while about 290,000/s arrived.

One cold voter replayed 3.7 million such positions on an overloaded machine. These are CPU seconds of the whole process's run until it served:

| JVM options | Sequencer | Compilers |
| --- | --- | --- |
| Default | 12.3, 12.5 | 20.3, 21.0 |
| `-XX:FreqInlineSize=100 -XX:InlineSmallCode=1000` | 10.0, 10.2 | 10.4, 10.1 |
| `-XX:TieredStopAtLevel=1` | 12.4 | |

That is 3.3 us per position, against 0.5 for [compiled code on a quiet machine](prepared-amendments.md). In a profile, the 2% of commands on the general path took 62% of apply and the spans of fills 18%.
With the optimizing compiler the first 3.7 million positions cost as much as without it.

Less inlining gains a fifth here, but [slows bursts](two-cores.md), so it stays limited to small machines. The next steps are a cheaper general path, and class data or compiled code that survives a restart.
