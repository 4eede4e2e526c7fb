# From cut request to verified delivery

[encoded-pages.md](encoded-pages.md) and [cut-disturbance.md](cut-disturbance.md) continue this entry.

All figures are from a quiet machine with 32 vCPUs, shared by three replicas and the load generator, unless noted.

## Roofline

For 2 million rows and 18 MB, on one core: SHA-256 takes 12 ms on each side. Gathering 64 MB from the pages takes 12 ms
with one shard and 26 ms with four. Encoding takes 31 to 46 ms. A whole render takes 65 ms on one thread, 11.6 ms on 8
and 6.7 ms on 16. Two commits, for the cut command and for the checksum reports, cannot overlap it. With 8 threads and
acknowledgements of 1.2 ms, this design's limit is therefore 14 ms.

## Measured

`ruthven bench --duration 10s --warm-up 7s --cut-interval 500ms`, 20 cuts, one run per row. Stages are the followers'
debug log, in ms.

| Render threads | Cut p50 / max | Commit | Render | Acknowledgement p99 / p99.9 |
| --- | --- | --- | --- | --- |
| 4 | 33.6 / 40.0 | 1.4 to 5.0 | 23 to 31 | 4.7 / 7.2 |
| 8 | 27.2 / 32.2 | 1.1 to 4.0 | 16 to 25 | 9.7 / 41.5 |
| 12 | 24.0 / 30.4 | 1.0 to 6.1 | 12 to 22 | 12.9 / 54.5 |

Confirmation follows the slower follower's render by 1 to 4 ms, and the transfer overlaps the render. So the gap to the
roofline is the render, which takes 19 ms in the cluster against 11.6 ms alone. More threads buy little, and the runs
with more of them had worse acknowledgement tails. These runs take cuts six times as often as the main job and had no
control run, so they do not show that fills are undisturbed.

With 20 million rows, 400,000 accounts and a million instruments, 5 cuts had p50 163 ms and max 328 ms. Most renders took
107 to 147 ms. Acknowledgement p99 was 168 ms in that run, for a cause that was not isolated.

## Changes

| Change | Effect |
| --- | --- |
| Touch the next 8 pages before copying them | Gather 43 to 23 ms (busy machine, fastest of 40 per chunk); 30 to 26 ms in single quiet samples |
| Strip decimal zeros in four vectorizable passes | Encode 34 to 20 ms by the same busy-machine method, but 32 to 49 before and 31 to 46 after in single quiet samples: not confirmed |
| Both | Render with 4 shards on one thread: median 86 to 65 ms. On 8 threads: 11.4 to 11.6 ms, no gain |
| The leader renders on one thread unless a client asks it | Cut p50 / max 33.6 / 49.0 to 27.2 / 32.2 ms, but the heap also became pre-touched between these runs, so the gain is not isolated |

The leader's 80 ms render delays nothing, since two followers confirm the cut. If a follower is down, the client turns to
the leader at once, and that request puts all workers on the render. If a follower is paused, that happens after 30 ms
without progress.

The benchmark's warm-up takes cuts. The first cuts of a process run before the JIT compiler has compiled the renderer and
allocate its pools; they were not timed.

## Between machines

Four 8-core virtual machines with TLS and the main job, at 2fcb8c9. A modified client changed its variant with every cut,
every 600 ms. A raw TCP stream from either follower moved a cut's 19 MB in 97 to 99 ms, and six streams in 40 ms. Hedging
lets an idle stream repeat a request that is still open at the other follower. Times are median / slowest, in ms.

| Streams per follower x requests per stream | Equal links, 12 cuts | One follower at 200 Mbit/s, 6 cuts |
| --- | --- | --- |
| 3 x 6 without hedging | 57 / 72 | 172 / 235 |
| **3 x 6** | 57 / 62 | 115 / 122 |
| 3 x 16 | 60 / 67 | 157 / 180 |
| 3 x 3 | 64 / 70 | 119 / 141 |
| 3 x 2 | 79 / 86 | 151 / 188 |
| 2 x 4 | 68 / 83 | 151 / 162 |
| 1 x 8 | 72 / 78 | 153 / 160 |

The window was right already. Hedging matters only if the links differ, which they often did by a factor of three. It
starts at the first 10 ms tick after the manifest, so that it does not repeat requests that only wait for the render.
Slow start after idle was not varied: these links have packets of 60,000 bytes, which hide it.

The unmodified main job then ran three times. The slowest of 20 cuts took 150, 100 and 118 ms, which is 1.34, 0.93 and
1.30 times one raw stream from the faster follower, measured just before. Against six raw streams it is 2.1, 1.8 and 2.5.
