# Pacing between machines

On separate machines the acknowledgement p50 was 8 to 18 ms, against 4.5 ms for two round trips and a sync. The leader's
tunnel process took 70% of a core: gateways sent a frame every 0.75 ms or sooner, and the leader an entry every 75 µs.
Groups A, B and C are those of [release-0.1-figures.md](release-0.1-figures.md).

## Variants

Separate runs differ by a factor of two, so a modified build changed its variant every 2 s by the wall clock, in all
processes. Each figure is the median p50 / p99 of a variant's 100 ms buckets, from only two slots, in ms, without cuts.
S is the time from the oldest to the newest unanswered frame or entry.

| Interval between frames | Between entries | A | B | C, 10 ms |
| --- | --- | --- | --- | --- |
| As before | 75 µs | 7.3 / 12.4 | 11.7 / 20.1 | 26.0 / 32.6 |
| As before | 500 µs | 7.4 / 12.4 | 12.9 / 21.8 | 24.4 / 28.9 |
| (S - 0.5 ms) / 3, at most 2 ms | 75 µs | 6.6 / 11.7 | 10.4 / 16.8 | 25.4 / 30.5 |
| The same | S / 8 | 6.1 / 11.4 | 9.2 / 14.4 | 26.1 / 32.2 |
| (S - 0.5 ms) / 2, at most 2 ms | S / 8 | 6.2 / 12.0 | 8.9 / 13.6 | 25.3 / 31.1 |
| The same | 500 µs | 5.5 / 10.3 | 8.8 / 15.1 | 25.7 / 31.9 |
| S - 0.5 ms, at most 2 ms | 500 µs | 5.5 / 10.1 | 10.1 / 16.6 | 25.5 / 30.9 |
| S - 0.5 ms, at most 3 ms | 500 µs | 6.0 / 9.9 | 10.8 / 18.4 | 27.1 / 33.2 |
| S - 0.5 ms, at most 5 ms | 1 ms | 6.4 / 12.8 | 10.3 / 16.7 | 28.0 / 34.3 |

An earlier sweep showed that both intervals need a limit. In C, against a p50 of 25.0 ms, unlimited frame intervals of about S / 3 gave
29.2, and entry intervals of S / 2 gave 28.1. Fewer entries alone gained nothing in A and B.

Chosen: frames every S / 3 up to 2 ms, once S reaches 2 ms or 48 commands are unanswered, and entries every S / 8 between 75
and 500 µs. A divisor of 2 and a fixed 500 µs were slightly better, but would change the behaviour on loopback. The rule for
a silent leader became the lower bound S / 16 of the same formula.

## Whole runs, alternately with cf63973

| Group | Before: p50 | p99 | After: p50 | p99 |
| --- | --- | --- | --- | --- |
| A | 8.8, 7.9, 9.2, 8.5 | 25, 21, 23, 22 | 12.1, 7.3, 5.8, 7.1 | 29, 19, 17, 18 |
| B | 18.3, 12.8, 10.0 | 37, 29, 24 | 6.7, 10.3, 7.7 | 13, 23, 14 |

The run with 12.1 ms is unexplained. Two more runs have no result, both through the run script: it stopped Ruthven's first
run in A during the final verification, and it left a paused Aeron member on its port, so that the next cluster did not start.

Loopback was compared only on a shared machine with a load average of 20 to 40. At 250,000 fills/s the p50 was 3.3, 5.8 and 2.3 ms
before, and 3.6, 1.6 and 2.3 after. At 1 million/s, which saturated it, **all three runs were worse**: 177, 35 and 430 ms against
18, 17 and 4, the last two with more steal time. Changing the variant every second within one run did not reproduce that:

| Rate | Before | Frames only | Entries only | Both |
| --- | --- | --- | --- | --- |
| 250,000 | 6.1 / 14.3 | 4.7 / 11.4 | 5.7 / 13.6 | 5.2 / 13.4 |
| 800,000 | 24.1 / 48.6 | 12.6 / 26.2 | 18.8 / 42.5 | 16.3 / 34.3 |

## The peer

It ran on separate machines unchanged, but needs a longer send interval. One run of 10 s each, in A:

| `--send-interval` | 100 µs | 400 µs | 1 ms | 2 ms | 3 ms | 5 ms |
| --- | --- | --- | --- | --- | --- | --- |
| Ack p50 / p99, ms | 47 / 218 | 5.8 / 20.6 | 5.6 / 13.6 | 6.0 / 13.1 | 5.5 / 10.9 | 6.2 / 11.8 |

It stays ahead by 1.3 ms at p50 and 5 ms at p99. Its fills are smaller and unencrypted, and its cuts do not cross the
network. Ruthven's p99 in the sweep without cuts was 15 ms; the other two causes were not measured separately.
