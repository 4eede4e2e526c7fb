# Replicas with two cores

The target is a p99 under 10 ms in the main job. Each replica was confined to two CPUs by its affinity mask and had a heap of 2 GB, the
default for 4 GB of memory. No CPU quota or memory limit was tried. Each value is one run of 25 or 30 s, after a warm-up of 10 s.

| Settings | p50, ms | p99, ms |
| --- | --- | --- |
| Before | 2.6, 2.5 | 55, 21 |
| Compiler threads at nice 10, and `InlineSmallCode=1000` | 2.9 | 627, and two elections |
| Less inlining and one concurrent collector thread | 2.4 | 13.4 |
| ... and two frames per round trip instead of three, on a later commit: the default | 2.0 | 8.5 |
| ... and `pretouch_mb=1280` | 2.0 | 6.9 |

The leader needs 1.4 cores. A profile showed the compiler on a further 0.9 for the first 20 s of load, because everything inlines into the
one event loop. Lower inlining limits cut its CPU time from 19.6 to 8.8 s. A lower priority was the wrong idea: presumably the slow, profiled
code then runs for longer. The remaining spikes seem to follow index merges and collections.

The same limits cost large machines, so they are in `small-server.options` only. In three pairs of bursty runs on 32 cores they raised the p99
from 3.8, 3.4 and 4.8 ms to 6.4, 4.2 and 5.5.
