# `ruthven changes` exhausted a heap of 512 MiB

A model tester of streams found it (`streams/changes-exhausts-small-heap`). The JVM's message also appeared among the JSON lines.

**Cause.** The profile's young generation of 600 MiB left a small heap almost no old generation. `periodic` (900 MiB), `streaming`
(128 MiB) and `g1` (512 MiB) have such a size too; the other profiles set none. The JVM prints to standard output by default.

**Fix.** The launcher lowers that size to a third of the heap, which it takes from `-Xmx` or from the machine's or container's memory.
The JVM's messages go to standard error. Test: `LauncherTest.leavesMostOfASmallHeapToTheOldGeneration`. Large heaps are unchanged.

**Limit.** `local start` builds its replicas' command lines itself, so on a JDK without Shenandoah they keep the 512 MiB of `g1`.
