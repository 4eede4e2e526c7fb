# The first cut after a start

**Problem.** The first cut of 2 million rows should take at most twice the median of the first five. The replica's debug
log showed that the excess is in the render: 57 ms, against 9 to 22 ms for the next four.

Each figure is one new cluster, on a machine of 32 cores at a load average of 40 to 80, so small differences mean nothing.

| Version | First cut / median, ms |
| --- | --- |
| Before | 95 / 44, 62 / 31 |
| The JVM warm-up takes 16 cuts per round instead of 1 | 33 / 33, 46 / 36, 57 / 39, 69 / 28 |
| Also up to 32 MB of slabs allocated at the start | 42 / 19 |

The first two runs with more warm-up cuts made me think that compilation was the whole cause; the fourth disproved it. My
next guess was the page faults of five new slabs. One run cannot show what that change gains, and it still misses the
target, at 2.2 times the median. Both changes stay, because they cost only start-up work.

Not examined: recompilation when the renderer first meets accounts that span several pages, which the warm-up's small
book may lack, and the first encoding of the reference data, which later cuts reuse.

## Rendering the real book

On a quiet 8-core machine the first renders of the main job still took 56 and 68 ms on the two followers, the second 30
and 19, and later ones about 11. A synthetic book cannot cover all the causes: the compiler's assumptions about the data,
the encoding of the real reference data, and the pages that the first snapshot copies.

So a serving replica now renders its own state twice a second, and discards the result, until it has rendered 12 million
rows. The first renders then took 9.0 and 13.4 ms, against 9.1 to 15.2 for the next four. Three new clusters on the busy
32-core machine all had a first cut within twice the median. A failover needs nothing more, because every replica
renders every cut.

## A client's first cut

What remains is in a client JVM that has never downloaded. Against one warm replica, its first cut took 128 ms beside a
median of 21, and 106 beside 25 with TLS. The SHA instructions are used only in C2 code, which needs thousands of calls,
and a cut makes 150. A client now hashes 30,000 blocks in the background when it opens its download connections. On
another, slower machine that gave 76 beside 27 and 85 beside 31; that build also had more download threads. I take the
rest for class loading and lambda linking, but did not profile it.
