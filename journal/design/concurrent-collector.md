# No pause over a millisecond

This continues [garbage-collection](garbage-collection.md).

## Problem

At 250,000 fills/s the leader allocated 130 MB/s, and G1 paused it for 3.5 ms every 3.4 s. The plan was to stop allocating and to move
the large tables off the heap. Two profiles showed that neither would reach the target.

- By allocation site, 93% of the bytes were objects per frame or per log entry. State, history, cuts and checkpoints allocated only when
  a table or cache grew. Pooling the objects per frame made collections rarer, but the entries' payloads alone are 12 MB/s on every
  replica. Ten minutes without a collection would need under 1 MB/s, so no immutable log entry or Raft message.
- The tables are already arrays that no collector scans or copies. Of a pause of 3.3 ms, copying took 0.4 ms; the rest was roots, regions
  and the hand-offs between phases. Memory outside the heap would remove none of that, and JDK 17 has no safe way to free it.

With less garbage the pauses even grew, to 10 to 35 ms for the first ones, which promote everything that the start has created.

## Collectors

One replica and the generator on an 8-core virtual machine, JDK 17, 250,000 fills/s, one run of 40 s each. The gap after `kill -9` of a
leader is from three runs with three replicas on such a machine at 30,000 fills/s.

| Collector | Steady pauses, ms | Gap after a kill, ms |
| --- | --- | --- |
| G1 | 3.0 to 3.8 | 59, 47, 38; beside Shenandoah 53, 46, 40 |
| Parallel | 2.0 to 5.6 | |
| Serial, whose old generation was not resident | 5 to 298 | |
| ZGC | 0.01 to 0.02 | 209, 230, 232 |
| **Shenandoah** | 0.02 to 0.7, and once 1.5 with 4 threads | 71, 55, 55 |

ZGC's heap is shared memory, which has no huge pages on a default kernel. A killed process closes its sockets only after its pages are
unmapped ([failover](failover.md)), which is the likely cause of its gap. Shenandoah keeps huge pages, compressed pointers and the class
archive. We suspected its mark bitmap of adding small pages, but a replica had only 72 MB of those. Its 10 ms of extra gap are unexplained;
that machine had more runnable threads than cores.

With the final options, 10 minutes on the single replica had 108 pauses, of which none exceeded 1 ms. Three replicas on separate
machines, with TLS, had 372 in 10 minutes, of which one did: 1.3 ms. In three runs of a minute two more took 2.0 and 2.2 ms. So the target is
narrowly missed. A leader without TLS now allocates 21 MB/s. On a machine without
spare cores they reach 3 to 7 ms at saturation, and 28 ms while three replicas start on 8 cores, where G1 takes up to 420.

**Costs.** The barriers took 6% of the saturation rate in one pair of runs (3.5 against 3.7 million fills/s), and 5% in another. Oracle's
JDK lacks Shenandoah, so the launcher falls back to `bin/jvm/g1.options`.

## When to collect

Shenandoah would allocate through most of a 24 GB heap before each cycle.

| Option | Why it was or was not chosen |
| --- | --- |
| A soft heap limit | It collects continuously once the state outgrows the limit |
| A cycle every 4 s | Used for the first trial. It wastes CPU when idle, and the garbage grows with the rate |
| The `compact` heuristic | Its threshold is a percentage of the heap, and no value suits both 1 GB and 24 GB |
| `CollectionTrigger`: a cycle after 512 MB, or an eighth of the heap | Chosen. At peak that is every 25 s, and takes 80 ms |

`memory_full` had watched G1's old generation. It now watches what the last cycle left plus the slabs allocated since.

## Each workaround alone

Three alternating runs each on the 8-core machines, still with G1.

| Workaround | Load and figure | With | Without | Decision |
| --- | --- | --- | --- | --- |
| `HeapHeadroom` | 8 million rows; p99.9, ms | 6.2, 7.8, 9.5 | 96, 62, 89 | Kept |
| Touching the old generation by allocating arrays | The same | 6.2, 7.8, 9.5 | 8.6, 8.4, 11.2 | Moved to experiments (`experiments/heap-pretouch`) |
| Both, and touching the young generation | The same | 6.2, 7.8, 9.5 | 27, 55, 8.3 | `HeapHeadroom` now does all of it, in the background |
| Warm-up cluster | Gap after a kill, ms | 59, 47, 38 | 94, 67, 79 | Kept |
| BoringSSL | One replica with TLS; p99, ms | 2.8, 2.6, 2.8 | 4.0, 4.2, 3.0; 20 collections instead of 3 | Kept |
| Pinning the log writer | One replica; p50, ms | 0.77, 0.79, 0.73 | 0.86, 0.81, 0.79 | Kept. The p99 did not differ. It costs about 5% of the saturation rate of three replicas on one disk |
