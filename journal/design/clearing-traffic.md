# The clearing profile's traffic on one leader

**Problem.** On 52 machines `bench --profile clearing` sustained 725,000 of 1 million fills/s. Each of the ten busy gateways got 13,000 of its
40,000/s, while the leader's sequencer and session loops were 75% busy.

**Question for separate machines** (3 voters, 3 shard servers and 4 generators of 8 cores; one machine has neither the packet costs nor the commit time):
in which stage does a submission wait on the leader, and does the rate follow the preparation window, the session's window, the lookahead of history reads, or the CPU?

**Method.** `--scale 0.02 --instruments 2000000`, a cut every 5 s, 20 GB of heap. A temporary patch logged each stage's mean time every 2.5 s and
switched the options during a run. Hosts stole 4 to 43% of a voter, and equal settings varied by 15% from one phase to the next.
**So the gains of single options in rate are within the noise;** their effects on counts and waits are not.

## What limits it

The same cluster held 1 million/s with 10 to 25 ms on the leader for the first 45 s. Two things then change, and a run of under a minute sees neither.

1. **From 45 s, the small gateways amend too.** Their originals have left the history cache, so the sequencer started 12,000 reads a second, which took
   14% of its time. It also handled 21,000 frames a second, and ran only 70 to 85% of the time, beside 70,000 context switches a second.
   Once it is saturated, each connection gets one batch per round. The small gateways keep their rate, and the ten busy ones get the rest.
2. **From 134 million IDs, a lookup needs three reads instead of one.** Each voter then read 190 to 260 MB/s in blocks of 4 KiB, a commit took 60 to 490 ms
   instead of 10, and the rate fell to 450,000/s and stayed there. Followers read each amendment's original too.

## Options

Phases of 10 to 12 s with 1.3 million/s offered; the last two rows with 1.5.

| Option | Million/s | Effect | |
| --- | --- | --- | --- |
| None | 0.99 | 21,000 small frames/s, which wait 17 to 280 ms for the preparation window | |
| Originals are read with the retries' lookups, before the sequencer | 1.01 | The sequencer starts 0 reads of originals instead of 15,000/s; `preloadChains` falls from 13% of its profile to 2% | Kept |
| A pacing limit of 0.4 ms per session instead of 0.1 | 1.03 | 8,000 to 12,000 frames/s, which wait 0 to 4 ms for the window | Kept, under overload |
| Both | 1.08; 1.15 in another run | | |
| Both, and a lookahead of 64 KiB with up to 9 checks per turn | 1.19, 1.07 | | No |
| ... and turns of 16 KiB | 1.16 | | No |
| ... and twice the preparation window, and four times the session's | 1.15 | The wait moves to admission | No |
| Block pointers up to 537 million IDs, if they fit a sixth of the heap | No drop at 134 million | 70 to 110 MB/s of reads at over 1 million/s | Kept |
| Nice -10 for the sequencer; `SCHED_BATCH` for the readers | 1.33, 1.17; 1.13, 1.32, against 1.29, 0.99, 1.38 | | No |
| A core for the sequencer, with `taskset` | 0.86 while commits took 54 ms; 1.56 | See below | Not built |

**Wrong guesses.** The first was a window or a queue, because the threads were 75% busy. But a polling sequencer never sleeps: its profile had no idle
samples, and the missing quarter was its wait for a core. The second was the lookahead of 8 KiB, which seemed to bound a busy gateway by the
latency of its reads. Neither a larger window nor a longer lookahead gained anything measurable.

The higher pacing limit applies only for 10 s after the preparation window was exhausted, because it also delays heartbeats and a client's change of
route: from about 0.25 to 0.8 s with 1,000 gateways. The threshold of block pointers had been lowered because of a pause that is
[since fixed](../bugs/index-merge-pauses-apply.md). It costs 2 bytes per ID, 1.1 GB at most.

## At 1 million/s

110 s after a warm-up of 50 s, one verified run each, on one cluster. Latencies are the range over four generators, each of which has busy gateways.

| | Fills/s | p50, ms | p99, s | Longest gap, s | p99 of the burst, s |
| --- | --- | --- | --- | --- | --- |
| Before | 875,000 | 151 to 610 | 69 to 86 | 7.8 | 51 to 54 |
| The three changes | 1,000,000 | 76 to 98 | 4.3 to 4.9 | 0.8 | 5.8 to 6.0 |
| ... and a core for the sequencer, with `taskset` | 1,000,000 | 43 to 50 | 0.21 to 0.22 | 0.4 | 3.7 to 4.1 |
| The three changes, again | 983,000 | 89 to 119 | 4.9 to 18 | 8.5 | 5.7 to 8.3 |

The rows are in the order of the runs. The logs of the last were not kept, so its gap of 8.5 s is unexplained.

## What stands in the way

- Without a core for the sequencer the headroom is 0 to 15% on these machines. A slower period leaves the busy gateways seconds behind, so the target for p99 is not met.
- **That core is the next step.** The run had the sequencer on CPU 2, the log writer where it was, and every other thread of each voter on the other seven CPUs.
  It is one run, between two far worse ones. The product must also handle threads that start later, and several replicas on one machine.
- **The drop with run pointers is postponed from 2 to 9 minutes of this traffic, not removed.** Recent IDs need block pointers of their own in an index of
  any size ([id-index-tiers](id-index-tiers.md)), or the leader must log each original so that followers read none.
- Not changed: TLS and `write` for the followers are 10% of the sequencer, `MarksRestorer.findRefusal` 3% and `pollDateChanges` 2%. `slow_link` did not recur.
