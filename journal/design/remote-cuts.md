# The fastest cut between machines

**Problem.** On another machine a cut's time is its 19 MB on the link, about 110 ms. The first [live book](live-book.md)
had not been measured there. It received 60 bytes per fill, took 1.6 µs to apply each, and 120 ms of CPU time to render.

**Method.** Three groups of five virtual machines: three replicas and a consumer with 8 cores each, and the main job's
gateways. TLS, with an acknowledgement p50 of 5 to 7 ms. The network is a tunnel whose speed varies, and processors differ
by up to a factor of two. `benchmarks/cuts/PeriodicCuts.java` takes 20 unmeasured cuts first. Every cut matched its
logged checksum. Each pair is one run: median / slowest, in ms.

## Designs

| Design | Every 3 s, 20 cuts | Every 60 s; 7, 10, 9 and 10 cuts | MB per 3 s; per 60 s |
| --- | --- | --- | --- |
| Download from replicas of 0.1.0 | 123 / 177, 101 / 104, 126 / 161 | | 19 |
| Download | 110 / 137, 116 / 137, 139 / 218 | 87 / 107, 106 / 130, 116 / 133, 122 / 148 | 19 |
| Six raw TCP streams, beside those | 165 / 387, 128 / 139, 190 / 270 | 107 / 116, 116 / 379, 129 / 283, 140 / 497 | 19 |
| Delta (`experiments/cut-delta`), without TLS | 56 / 375, 57 / 96 | 188 / 315, 262 / 382, 257 / 320, 201 / 380 | 1.9; 11 |
| **Live book** | 23 / 27, 36 / 53, 35 / 48 | 27 / 31, 27 / 40, 33 / 45, 40 / 51 | 11; 224 |

The 3 s runs of the download and the book are at 88e5f858; the others precede the last change below. At 60 s the designs
alternated, so replicas rendered three times a minute, and a disk of 24 GB limited the length of a run. The raw streams
lose to the download, presumably because they split the bytes equally between two unequal links.

The live book stays. It pays with twelve times a download's traffic at 60 s, and the delta is the choice for a narrow link
and a short interval. A minute changes two thirds of the rows, which the delta's server must encode and its client merge.
A prototype inside the replica took 90 / 163 for that, so our separate process understates the design, but not enough to
change the choice.

The target of a quarter of 0.1.0's slowest cut, 40 ms, is met in one of three runs at 3 s and two of four at 60 s. The floor
is nine one-way trips of about 1.5 ms and a render of 9 ms. A typical cut has its position after 5 ms, the book's rows at
14, its chunks at 19 and the manifest at 29. One further run of 21 cuts took 71 / 89 although the replicas' stages were
normal. Ten instrumented repetitions had medians of 29 to 42 ms, so the cause is unknown.

## Changes

| Change | Effect |
| --- | --- |
| The stream carries row changes instead of history records | 60 to 15 bytes per fill |
| The book keeps its rows in the encoding of a cut | It renders in 4 to 9 ms on 8 cores |
| Its pages store each row's offset, and 64 searches advance together | Without these, summing row lengths and searching were two thirds of 1.5 µs per change. Not profiled again |
| A book that is 50 ms behind downloads | Before, a busy client's cuts fell behind without bound |
| The leader renders at full speed too, so that the two fastest replicas confirm | 28.2 / 43 against 28.0 / 53, with 80 alternating cuts each. Removed |
| Render threads at nice 0 | Renders of 8.6 and 9.2 ms against 8.6 and 9.3. Not kept |
| The history check, and the book's requests, overlap the render | Medians of 24.7 and 23.8 to 22.2 and 21.3; in a noisier group 29.2 to 29.2, and 36 to the 71 above |

The last change made the manifest arrive before a slow link is recognized, and hedging then raised its bytes to 1.17 times
the file. A replica must now have sent a chunk first, which restored 1.00.

## One machine

32 vCPUs whose host was often oversubscribed: they waited up to 288 s per run. These runs precede the last change.

| Run | vCPU wait, s | Commit, render, confirmation: medians | Cut |
| --- | --- | --- | --- |
| Download, 4 render threads, 3 client threads | 288 | 3, 21, 3 | 32 / 50 |
| 8 render threads, a client thread per connection; only 4 cuts | 1 | 2.0, 10.1, 1.8 | 21 / 23 |
| The same, 20 cuts | 178 | 2.0, 11, 2 | 21 / 72 |
| Live book | 69 | 2.3, 11, 2 | 22 / 50 |

So the floor is 14 ms, and a long-lived client cannot reach 9. A render takes 37 ms of CPU time: SHA-256 16, the first
touch of each page 8, copying 4, and finding runs and chunk boundaries 5. Every chunk changes between two cuts, so no hash
can be reused. Twelve render threads and no yielding each gave nothing beyond the noise. Only a checksum that is maintained
per fill would remove the render, and that would not cover the file's bytes.

## The stream's latency

`bench --scenario subscriber` times a fill from its scheduled send to the subscriber's decoded batch. The quiet run had a
p50 / p99 of 1.05 / 5.4 ms beside acknowledgements of 0.74 / 1.35; a noisy one 2.9 / 13.2 beside 1.4 / 5.8. The target is
2 to 3 ms. I suspected the read index that one poll in 250 ms waited for. In ten pairs of runs at 50,000 fills/s, moving it
to a separate query changed nothing, and the stream's p99 was mostly within 2 ms of the acknowledgements'. A stream depends
on one follower, whose stalls a majority hides, but I did not confirm that as the cause.

## Past cuts

At peak, on a noisy host, seven retained cuts took 0.72 / 1.59 s and seven past cuts 1.00 / 1.42 s, against a target of
1 s. On a closed date, at a load average of 95, the slowest of 36 took 2.1 s. Replaying up to 8 million fills cost 4.3 s
of CPU time per rebuild: 58% in the shards, 25% in reading and parsing, and 16% on the one ordering thread. Retaining a
checkpoint every 2 million positions instead of 4 would halve the replay, but adds about 6 bytes per fill on disk, by
calculation. It was not built.
