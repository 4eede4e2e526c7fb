# Voting again after a restart

**Problem.** At 250,000 fills/s with 100 million IDs, a restarted replica must vote within 10 s. It took 7 s shortly after a
checkpoint, and 11 to 27 s on 8-core machines. The benchmark always restarted at a good moment. It now kills the follower at 98%
of the checkpoint interval, with 7.8 million commands to replay.

## Options

| Option | Result |
| --- | --- |
| More frequent checkpoints | Not built. Each one costs fill latency and a history segment, and the time would still depend on the CPU and the mix of commands |
| Vote once the `JOIN` is committed and durable, without applying it | Chosen. From a checkpoint of 33 million IDs (1aa1ca4) it votes after 3.6 s and ends its replay after 8.0 s |
| Vote before loading the checkpoint too | Not built. The load is what finds a corrupt checkpoint before the damaged flag is cleared |

Of the 3.6 s, starting the JVM, touching its heap and checking 1.3 GB of log took 1.8 s, and loading the state and fetching the
missed entries 1.7 s.

The rule did not get weaker than the model: `model/recovery.pml` has no state machine, and activates a voter that has stored its
`JOIN` and knows that it is committed. The code had waited for apply only because it noticed the entry there. It now notes the
entry when it stores it, and must forget it when a later leader or a checkpoint replaces it; `ReplayTest` covers both.

## A voter that cannot serve yet

Voting early makes an old defect common: after `force-quorum`, a replica that had not replayed won the election and added 40 s
of outage. Forbidding it to campaign deadlocks when it has the longest log. It campaigns one timeout later, and if it still
wins, it transfers leadership to the first follower whose beacon says that it serves. `status` shows it as `replaying`, so
that a rolling restart does not leave every replica replaying at once. `RejoinScenarioTest` fails without the transfer.

I first put the flag into `AppendAccepted` and added a role to the status message. Both broke a rolling upgrade, and so did an
optional last field in the status, because clients refuse trailing bytes.

## What a restart does to the other replicas' fills

All replicas of the benchmark share one disk. I suspected the heap pre-touch and the JIT warm-up, and restarted a follower
with and without them while sampling `/proc/diskstats` (2a8df8c, idle machine). Neither mattered. The typical p99 of a 100 ms
bucket was 2 ms with the follower up or down, and 4 to 8 ms after every start, while the disk read 1.5 GB/s for 10 s.

**The replay never ended.** A read of the log stopped at the first index of the tail cache. By the time it completed, the cache
had evicted a few more entries, so the same 256 KiB extent was read again for those. The reader stayed exactly one cache length
behind. A read now continues through the durable index. A leader that feeds a lagging follower uses the same code.

**Large reads delay log syncs.** Latency of a 4 KiB write and `fdatasync` beside 600 MB of direct reads, on a busy machine:

| Reads | Their duration | Sync p50 | Sync p99 |
| --- | --- | --- | --- |
| None | | 0.48 ms | 4.7 ms |
| 128 KiB | 1.73 s | 0.56 ms | 5.3 ms |
| 256 KiB | 1.22 s | 0.69 ms | 5.7 ms |
| 1 MiB | 0.72 s | 1.32 ms | 7.6 ms |
| 8 threads of 1 MiB | 0.49 s | 15.3 ms | 30.5 ms |

The log check used 1 MiB and the index load eight threads of 256 KiB. A data directory now has one such read of 256 KiB in flight.

## Results

One run each of `bench --scenario restart` or `rolling-restart`, with three replicas and the generator on one machine.

| Run | Commit | IDs | Votes after | Serves after | p99 before, during |
| --- | --- | --- | --- | --- | --- |
| Restart, idle 32 cores, before both read fixes | 1aa1ca4 | 33M in the checkpoint | 3.6 s | 8.0 s | 3.0, 9.7 ms |
| Restart, TLS, all on 8 cores shared with other jobs (load 26) | a4e45c7 | 12M | 12.8 s | 29.3 s | 38, 168 ms |
| Restart, 20 shared cores (load 45) | a4e45c7 | 12M | 12.6 s | 33.1 s | 22, 68 ms |
| Rolling restart, idle 32 cores, slowest replica | a4e45c7 | under 10M | 2.7 s | 4.3 s | 2.0, 9.3 ms |

A run at 110 million IDs, on a host that withheld a third of the CPU time, hit my own 150 s limit about 5 s after the kill,
before the replica voted. It gave no figure. In a rebuild, loading 105 million IDs took 0.9 s.

On the 8 shared cores, 8.4 of the 12.8 s passed before the replica listened, so the JVM start, the heap pre-touch and the log
check are what remains. The smaller reads lengthen the log check on a busy disk, and their gain in a restart was not measured alone.

The limit of twice the p99 is missed. The rolling restart has one 100 ms bucket at 52 ms, with two leadership transfers in the
run, and 5 to 15 ms for about 2 s of each start, which has not been profiled.

## Serving sooner with a large index

The time until a replica served grew by 1 s per 100 million IDs. I looked again for a design in which it does not grow at all.

| Option | Why not |
| --- | --- |
| Answer lookups from the index files during the load | A new ID is absent from each of 500 runs, which takes 500 reads to prove |
| Log the position at which the leader found each fill to be new, so that a follower needs only later keys | It helps neither a leader nor the first cancel in the log, so only a benchmark of plain fills would gain. It also changes the log format |
| Replay as if every fill were new, and check once the index is loaded | Nothing may be served before that check, so it only overlaps two phases |
| An image of the packed table on disk | 4.6 more bytes per fill, and twice that while it is rewritten, against a limit of 70 |

An exact answer about a random ID needs either the whole index in memory or disk reads, so the growth stays. What remained was to
approach the hardware. A profile of 504 million entries showed 38% in reads, 40% in the allocation of chunks, and only 25 ns per
entry of computation. The busy machine's disk delivers about 0.9 GB/s in reads of 64 KiB, and the idle one's 2.7.

| Change, cumulative | Busy machine, one run | Idle machine, alternating |
| --- | --- | --- |
| 365864c | 8.1 s | 4.6, 4.4, 4.6 s |
| 16 threads instead of 8; chunks fill their heap regions exactly | 7.7 s | |
| Chunks of 16 MiB for most of the table | 6.8 s | |
| Fingerprints in a column of their own, 4 bytes each (91a86fc) | 4.0 s | 2.0, 2.1, 2.0 s |

More threads alone gained nothing, because G1 takes the first page fault of each chunk under a global lock. The columns also shrink
the file from 8 to 6 bytes per ID. They cost a third read for an isolated old retry above 134 million IDs. A load also no longer
verifies the block fields of such a table, so a lookup or the scrubber finds a flipped bit there.

The load now starts before the rows of the checkpoint are read, which takes 1.2 s in a new JVM.

**The pre-touch could block the start.** In one profiled restart, the log check waited 5.9 s for the same lock: the heap was touched
with arrays of one region, both of whose pages fault under it. It happens only when the host has reclaimed the memory, so I could not
repeat it on demand. The arrays now have 32 MiB.
