# Benchmark method

## Problem

Every figure must come from an open-loop run in which every answer is checked, at up to 10 million fills/s and over a
billion fills. Storing fills and results for a later check would need tens of gigabytes, and checking on the sending
threads would add to the latency that they measure.

## Decisions

**Fills are a function of (seed, source, sequence).** A retry of a uniformly chosen earlier fill is then a second
evaluation of the function. A table of 8 million pre-sampled keys, as in the peer's prototype, repeats and never
reaches most cold rows; an alias table costs a cache miss per fill. The Zipf sampler interpolates an 8 KiB inverse
distribution function instead, and a test compares it with the harmonic numbers.

**The model replays fills in log order.** Options, of which only the last was built:

| Option | Why not |
| --- | --- |
| Check only a final cut, after the gateways stop | A cut that is not simultaneous passes. |
| Take the first k fills of each source, with k from the cut's header | Trusts the answer under test, and cannot check reads. |
| Apply at once and undo the fills above N | One undo pass per observation; too slow for 100,000 reads/s. |
| Sort acknowledgements by position in a ring and advance behind a fence | Chosen. |

The verifier cannot wait for every position, because cuts, checkpoints and logged retries take positions too. It notes
the highest position seen, and advances to it once every fill submitted before that moment is acknowledged. The ring
also detects a position that is used twice, which made a planned bitmap of 125 MB unnecessary. Cuts, reads and risk
reports all use this one mechanism. `MainJobTest` shows that it detects seven injected defects.

**Positions of originals are run-length encoded.** A retry must report its original's position, which as a plain array
is 8 GB for a billion fills. A batch gets consecutive positions, so a (gap, length) pair per batch is enough.

**Latency is recorded only in buckets of 100 ms**, by scheduled time. Cuts are requested at bucket boundaries, so the
whole run, the second after each cut and the chart are all unions of the same histograms.

## The generator's own limit

I estimated 50 ns per fill for the verifier thread and was wrong by a factor of four. Against a throwaway target that
encodes each fill and acknowledges it at once (60 million fills, counter IDs, 4 loops, alternating runs, on a machine
with a load average of 20 to 30, so only the ratio is reliable):

| Verifier | Million fills/s | Verifier CPU, ns per fill | Heap |
| --- | --- | --- | --- |
| Recomputes each fill, applies row by row | 5.3, 5.4, 5.5 | 201, 199, 200 | 450 MB |
| Reads row, quantity and price from the ring, prefetches 256 rows | 9.2, 9.9, 8.9 | 117, 108, 120 | 540 MB |

The two changes were timed together. In the profile before them, recomputation and the model's cache misses each took
roughly a third of the thread. With UUIDs, the largest cost on the sending threads is the client's parsing of the ID
text. The generator still passes text and not two longs, because that is what a gateway receives.

## Mistakes

- The first overload scenario reported a latency of 0 ms. Under a growing backlog no fill scheduled in the period was
  ever sent, so the histogram was empty. It now reports throughput for the overload and latency for the recovery.
- The fault looked up the leader 5% of the run ahead of time. On an overloaded machine an election can fall in between,
  and the fault would hit a follower. The lookup is now 100 ms ahead.

## The peer

The Aeron Cluster prototype had its own generator, with evenly spaced arrivals, no retries and empty opening rows. It
now implements the same `Target` interface as Ruthven, so it gets identical fills and its cuts are checked against the
same model. For that it assigns log positions and remembers those of each source's last 256 batches. Where a choice
remained, it favours the peer: 32-byte fills without an ID, no snapshot, and a cut file that is overwritten in place.

On an idle machine the adapted peer matched the prototype in steady state (one run of 15 s: p50 1.2 ms, p99 2.9 ms,
5.2 cores, median cut 535 ms). Its failover did not: the gap was 6.2 s against the prototype's 0.6 to 0.8 s. That run
used a send interval of 100 µs, whereas the prototype's failover settings were tuned at 400 µs, so `--fault` now uses
400 µs. The cause is not proven: on a busy machine both intervals gave gaps of 10 to 13 s and repeated elections.
