# The latency of a fill

## Roofline

Three writers on one virtual disk sync 4 KiB in 0.28 ms (p99 0.59). A fill waits on average for half a sync and then for
its own, and crosses four sockets at 0.015 ms each if every thread polls: about 0.48 ms at the median and 0.9 ms at p99.
The target, half of Aeron Cluster's median, is about 0.6 ms.

## Where the time goes

With the data directory on `tmpfs` the median was 0.49 ms instead of 0.84, so the disk takes about 0.35 ms, which is its
limit. The rest is mostly the session loops. Their profile is almost all kernel TCP: gateways send about one segment per
fill, and each commit is answered on about 26 connections, one after the other.

## Thread layouts

One 6 s run each on an idle 32-core machine, with 6 generator threads. The p99 of such short runs is noise.

| Session loops | Also polling | Pipeline interval | p50 (ms) | Leader's cores |
| --- | --- | --- | --- | --- |
| 2 | | 500 µs | 1.14 | 3.3 |
| 2 | | 50 µs | 0.85 | 3.4 |
| 6 | Sessions, log writer | 500 µs | 1.00 | 7.9 |
| 6 | Sessions, log writer | 50 µs | 0.73 | 7.6 |
| 1 | Session | 100 µs | 1.18 | 2.5 |
| 2 | Not even the sequencer | 200 µs | 1.10 | 3.1 |
| None: on the sequencer | Log writer | 100 µs | 2.54 | 1.8 |

We expected one entry in flight to be best on a shared disk, since the three replicas would sync together. It was the
opposite: a short interval gained 0.29 ms by itself, for no more cores. The default is 75 µs.

No layout meets both the latency target and that of 2.6 cores. Polling everywhere buys 0.12 ms for four cores. One session
loop meets the core target and costs 0.33 ms. The default of two favours latency. Pacing gateways to one send per 250 µs
did not rescue the single loop (1.15 ms).

## The tail

| Change | p99 with cuts / without (ms) |
| --- | --- |
| After the work in [garbage-collection.md](garbage-collection.md) | 3.3 |
| Yield while polling, no clean-up safepoints | 3.3: no measurable gain |
| Generator on G1 instead of ZGC | 3.15 / 2.0 |
| Render threads at low priority, 3 download streams per replica instead of 4, jitter in liveness probes; measured only together | 2.1 / 1.66 |

During a cut, three replicas and the client wanted more than the machine's 32 cores, and woken log writers queued behind
render threads.

## Remaining

Most 100 ms intervals have a p99 of 1.2 to 1.5 ms. About once a second something stalls fills for 3 to 5 ms. Young
collections of the leader and the generator explain half of those; the others also occur without a disk and were not
found. Closing the gap to the roofline needs fewer system calls per fill, for example `io_uring`, which was not tried.
