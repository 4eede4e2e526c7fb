# Availability of 0.2.0 on separate machines

## Method

`benchmarks/availability`, whose README defines each fault and figure. The build is 03fcaa8f with the change of 1b365d33, so CPU
contention still extended the timeout on 8 cores. Each voter and the generator had an 8-core virtual machine, at least 2 ms
apart, with mutual TLS, default settings, 250,000 fills/s and a cut every 3 s. Their processors differ by up to a factor of 2, and
their network uses their cores. 0.1.0 is 00e4e5d with its own client. It ran earlier on the same machines, not alternately, with 28 to 36 s
between faults instead of 20. The answers of every completed run were verified. Two runs of 0.1.0 ended when `replace` exceeded the
client's 120 s, and were repeated without it. One run of 0.2.0 did not start, because the previous cluster still ran.

## Results

| Figure | Target | 0.1.0, 3 voters | 0.2.0, 3 voters | 0.1.0, 5 voters | 0.2.0, 5 voters | Met |
| --- | --- | --- | --- | --- | --- | --- |
| Leader killed: gap, ms | 50 | 95, 90, 88 | 178, 60, 61 | 89, 84, 110 | 128, 91, 102 | 0 of 6 |
| Paused | 200 | 224, 225, 198 | 174, 175, 187 | 222, 222, 210 | 189, 318, 182 | 5 of 6 |
| Without power | 200 | 203, 229, 335 | 191, 203, 178 | 221, 225, 195 | 197, 189, 183 | 5 of 6 |
| Those three: runs that were normal 1 s after the gap | All | 7 of 9 | 7 of 9 | 9 of 9 | 7 of 9 | 14 of 18 |
| Leader cannot receive: gap, ms | 200 | 300, 224, 215 | 201, 196, 189 | 249, 222, 248 | 198, 191, 190 | 5 of 6 |
| Clients reach only followers | 200 | Whole fault | 160, 151, 189 | Whole fault | 188, 155, 190 | 6 of 6 |
| Leader's link slow for 6 s: normal after, s | 2 | 7.7, 7.8, 7.2 | 1.6, 1.5, 1.6 | 7.3, 0.4, 0.4 | 0.3, 0.4, 1.1 | 6 of 6 |
| Its disk | 2 | 6.2, 6.1, 6.2 | 0.3, 0.3, 0.4 | 0.3, 6.0, 6.1 | 3.0, 2.1, 0.4 | 4 of 6 |
| Its CPU | 2 | 6.6, 6.8, 6.8 | 2.8, 1.4, 1.0 | 6.4, 1.1, 8.1 | 19.4, 1.5, 0.4 | 4 of 6 |
| Graceful stop of the leader: gap, ms | 50 | 51, 23, 23 | 20, 24, 21 | 53, 27, 30 | 24, 22, 34 | 6 of 6 |
| Of a follower | 50 | 7, 28, 37 | 10, 11, 16 | | | 3 of 3 |
| Slow follower: fill p99 against before, worst of 9 | 2 x | 1.2 x | 1.4 x | | | 9 of 9 |
| Slowest cut with its link; disk; CPU, ms | Normal: 60 to 92 | 173; 173; 176 | 87; 89; 105 | | | 9 of 9 |
| Named after, s | Named | Never | 0.8 to 1.4 | | | 9 of 9 |
| One voter down, another restarts: gap, s | 3 | Until the first returns | 1.6, 2.0, 1.1 | | | 3 of 3 |
| Empty replacement: gap, with 1 s before its start | 5 | 47, over 120, over 120 | 2.5, 2.9, 3.1 | | | 3 of 3 |
| Restart of one: until ready, s | 3 | 7.1, 8.6, 7.3 | 6.1, 5.5, 4.9 | | | 0 of 3 |
| Kill of all: gap, s | 3 | 5.2, 7.5, 8.4 | 4.5, 3.8, 3.4 | | | 0 of 3 |
| All lose power: gap, with 1 s before their start | 3 | 6.4, 7.6, 8.7 | 4.4, 4.3, 4.4 | | | 0 of 3 |
| A gateway resends 2.4 million fills: thousands/s | 1,000 | 241, 226, 265 | 781, 697, 689 | | | 0 of 3 |
| New fills' p99 meanwhile | 2 x | 1.2, 0.8, 0.7 | 2.1, 2.1, 10.2 | | | 0 of 3 |

With 100,000 row reads/s and the three faults of a follower in one minute, the reads' p99 and maximum were 14 and 88 ms,
against 28 and 48 without faults and 279 and 424 for 0.1.0. That is one run each.

## Misses

- **Kill.** The kernel alone takes 22 to 41 ms; [failover-across-machines.md](failover-across-machines.md) has the designs. The
  178 ms are unexplained. In alternating runs of ten kills each, G1 had 61 to 98 ms (median 81), and the default, Shenandoah, 55
  to 120 (median of all ten 103), plus 305 and 703. Those two elected a replica that was still in its JVM warm-up.
- **Normal after a failover or a handover.** I did not examine each miss. In earlier runs with 5 voters, the p99
  followed the leading machine: 8 to 10 ms under some, and 20 to 30 under others. In the run with the gap of 318 ms it never
  returned to twice the earlier value. No rule moves leadership for such a difference, and I tried none.
- **Restart.** A cold JVM must load and replay beside the peak's traffic; [restart-time.md](restart-time.md) has the designs. After
  3 s of downtime a replica took 4.5 to 14 s. Two of the slowest spent 5 and 7.6 s loading, which I did not explain. While only one
  replica serves, cuts wait for a second: 5 to 8 s in the row with one voter down. A billion IDs did not fit these disks.
- **Replay.** It is three times as fast as in 0.1.0, and disturbs new fills more. I did not diagnose it on these machines. An earlier
  build replayed 346,000 fills/s at 1.25 x.

## Needless elections

| Load, on the same build | Elections or handovers |
| --- | --- |
| Bursty peak, two clusters of 16 minutes each; one disk does not hold 30 | 0 |
| Twice the maximum rate of 1.86 million fills/s, for about 30 s | 0 |
| 25,000 fills/s for 30 minutes, with everything and two spinning processes on 2 cores | 0 |

The bursty runs had a few gaps of 0.4 to 1.0 s. In the logs that I read, no replica reported a stall or a lag then. The cause is
unknown, and may be in the generator.
