# A CPU for the sequencer

**Problem.** With the clearing profile the leader's sequencer was runnable without a CPU for a quarter of its time, beside idle CPUs, and the
cluster had no headroom at 1 million fills/s ([clearing-traffic](clearing-traffic.md)). One run with `taskset` cut the p99 from 4.5 s to 0.22.

**Questions for separate machines** (3 voters, 3 shard servers and 4 generators of 8 cores; one machine has neither their packet costs nor a
leader that owns its CPUs): does a reservation by the product repeat that gain, and what limits the leader next?

**Method.** `--scale 0.02 --instruments 2000000 --live-book`, on four such clusters. For the options, the generators offered 1.4 to 2 million/s, and a temporary
patch switched one option every 3 s and logged the rate, the sequencer's `schedstat` and each stage's time. Hosts stole 2 to 38% of a voter, and equal phases
differ by 15%, **so only the counts and waits below exceed the noise; the rates suggest.** Medians of five or six phases.

## Options

| Option | Without; with, million/s | Effect | |
| --- | --- | --- | --- |
| The CPU, reserved by the product | 0.89; 0.89 | The sequencer runs 66; 72% and waits 24; 17% | Kept |
| A frame's lookups count from its preparation, not its arrival | 0.99; 1.12 | Retries that lose their early result and are logged: 9,100; 160 a second | Kept |
| Cut requests and reports go first, and reports bypass the contention window | | A report spends 13 to 23 ms on a saturated leader; 330 before, at full size | Kept |
| An equal cut request does not wait for the previous one | | Its wait for admission falls from 27 to 37 ms to 1.7, and its p90 from 81 to 6 | Kept |
| TLS writes to followers on a worker | 0.89; 0.96, and 1.10; 1.12 | 10; 8% of the sequencer | `experiments/tls-background-writes` |
| Entries up to 2 ms apart instead of 0.5 | 0.96; 0.85, and 1.06; 1.12 | None: at saturation entries are full | No |
| Twice the pacing limit | 0.85; 0.93 | None: saturation already makes frames large | No |
| Three session loops | 1.00; 1.00 offered | p50 of 42; 77 ms, with 11; 23% stolen | No |

**The logged retries made overload self-sustaining.** The leader remembers its last 16,384 amendments, 0.8 s of this traffic. A frame that had waited longer
for the window counted as looked up before all of them, so each of its retries was decoded, logged and read from disk again. After a burst the leader was therefore
slower than before it.

**Wrong guesses.**

- That the cost per frame was the limit. At saturation the leader gets 1,500 frames a second instead of 20,000, and is hardly faster.
- That a sequencer which still waits on its own CPU should give it up. The first policy did so above 25%, and spent most of a run unpinned, waiting for 30%.
  The rest of the wait is for other processes, here the network tunnel, which take 1.2 cores.
- That `LogState.getTermAt` took 7%. It is one comparison; the profiler charges it with its caller's cache misses.

A process reserves the CPU only while it uses most of its machine, so several replicas on one machine behave as before.

## At 1 million/s

Three verified runs of 70 s, the first with the reserved CPU alone. Each sustained the rate. Ranges over four generators; ms.

| Stolen from the leader | Ack p50 | p99 | Snapshot: median; slowest | Cut of the books |
| --- | --- | --- | --- | --- |
| 4% | 71 to 73 | 480 to 2,070 | 106; 238 | 238; 487 |
| 23%, three session loops | 73 to 80 | 790 to 920 | 109; 205 | 185; 1,460 |
| 11% | 41 to 47 | 400 to 650 | 79; 196 | 148; 684 |

## What stands in the way

The highest rate of this mix is 1.1 to 1.4 million/s on these machines, against a target of 2.5. At that rate the leader's eight CPUs are 80 to 85% busy or stolen.

| Cores at 1 million/s | | Share of the sequencer | |
| --- | --- | --- | --- |
| Session loops | 1.7 | Applying fills: index, history, digests, counters | 37% |
| Sequencer | 0.8 | Applying amendments and other single commands | 7% |
| History readers, for 1% retries and 2% amendments | 0.8 | Admission | 20% |
| Collector, merger, writers, feed | 0.8 | TLS and sockets of the followers | 13% |
| Network tunnel and kernel workers | 1.4 | Results, tasks and timers | 14% |

No method has more than 5% of the sequencer; most samples are cache misses. A follower's sequencer is 60 to 80% busy at the same rate. So a pipeline of two threads
would gain about a third, and the next limit would be the machine. Twice the rate needs voters with 16 cores and that pipeline, or [partitioned bookings](sharding.md).
