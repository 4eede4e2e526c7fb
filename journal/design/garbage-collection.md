# The collector and the heap

## Problem

The first complete run had a p99 of 163 ms and an election without a fault. G1 with default sizing paused for 5 to 40 ms
every 1.5 s, and for 108, 238 and 401 ms when it expanded the heap.

## Cause

Most of it was not collection. In a virtual machine whose host provides memory on demand, the first touch of a page
costs up to 25 µs, or over 10 ms for a huge page; pre-touching three 4 GB heaps took 20 s. `perf` showed the sequencer in
the kernel's page allocator. Every thread that allocates into untouched heap stalls, and so does a pause that copies
into it.

Two wrong guesses came first. The stalls ended with a checkpoint, which suggested slow first writes to a sparse disk
image, but `dd` with `oflag=direct,dsync` wrote new blocks at 560 MB/s. Then we suspected threads that wait behind
polling threads, but `schedstat` showed about 0.1% run-queue time on the sequencer and the session loops.

## Options

Main job on 32-core virtual machines with varying host contention, JDK 17, 6 to 20 s, one run each unless a range is
given. Only the large differences mean anything.

| Heap | p99 (ms) | What happened |
| --- | --- | --- |
| G1, default sizing | 163 | Expansion pauses, one election |
| ZGC, 4 GB pre-touched, free to grow | 16 | The generator's own heap was still untouched |
| ZGC, fixed 2 GB pre-touched, generator too | 5.8 | Too small for a day |
| Shenandoah with a 1.6 GB soft limit | 188 | Our soft limit made it collect continuously; not a fair trial. It is also missing from some JDK builds. |
| G1, fixed 2 GB pre-touched, 600 MB young | 4.8 | Too small for a day |
| G1, 24 GB reserved and untouched, fixed young | 34 | Pauses of 130 to 235 ms while loading; two elections |
| ZGC, 1.9 GB pre-touched, a cycle per 320 MB allocated | 7 to 2,000 | Committed, then reverted; see below |
| G1, 24 GB reserved, fixed young, first pages touched by our code | 3.3 to 5.4 | Chosen. Steady pauses of 3 to 4 ms every 3 s on the leader. |

ZGC looked right, since it has no long pauses. But on JDK 17 it maps the heap three times from shared memory, without
huge pages. A new 32 MB hash table then cost the sequencer about 25,000 page faults in a burst, a stall of 100 ms at a
checkpoint. Under G1 with huge pages the hot threads took none.

## Details that mattered

- G1 places the young generation at the top of the heap and large arrays at the bottom, so a fixed young generation
  keeps its pages while the index grows. `-XX:+AlwaysPreTouch` would touch all 24 GB; `HeapPretouch` touches both ends.
- Touching both before listening took 7 s on a cold host. The old generation is now touched in the background. At first
  that made things worse: the dead arrays occupied the touched regions until the next collection, which then promoted
  into untouched ones and paused a follower for 195 ms. A collection now follows at once.
- Each young collection copied up to 32 MB of the log's tail cache. It is now also limited to 1,024 entries.
- JDK 17 takes a clean-up safepoint every second. They lasted up to 124 ms when one thread was in a page fault, and are
  off.

## Not done

The leader still allocates about 170 MB/s, mostly small objects per frame. Pooling them would make pauses rarer, but
they cover about 0.1% of the time, so they affect p99.9 and not p99.
