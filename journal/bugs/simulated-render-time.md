# A simulated cut of 256 slices exceeded its bound

Sharded seed 500 failed at 1e3f880b: a cut without one failure domain took 506 ms, against a bound of 500. The simulator's cost model was the cause, not the product.
It now scales the render tasks' duration above 64 slices, and the bound is unchanged.

One of the two remaining servers took 483 ms to render 58 rows, and 346 to 617 ms for the earlier cuts. It had drawn one render thread and the longest typical task, 1.28 ms.
Each slice is a task, and the long tail raises the mean by 38%: 256 x 1.28 x 1.38 = 452 ms. No timeout was involved, and those are what the bound detects.

**Wrong first fix.** It scaled the pools that existed at the start, but the render pool starts after the registration. Seed 113 of a sweep then took 519 ms.

A higher bound for 256 slices was rejected, because it would exceed those timeouts. Seeds with at most 64 slices keep their schedules.
