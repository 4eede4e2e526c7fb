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
