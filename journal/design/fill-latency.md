# The latency of a fill

The targets are half of Aeron Cluster's median, p99 and cores: about 0.6 ms, under 1 ms, and 2.6 cores. Unless stated
otherwise, figures are from the main job on an idle 32-core virtual machine, whose three replicas share one virtio disk.

## Roofline

A throwaway C program offered an entry every 75 µs to three log writers, with no network and no JVM, and timed it until two
had synced it. Two runs of 0.7 s each, p50 / p99 in µs:

| Writers | First run | Second run |
| --- | --- | --- |
| One thread per replica, direct write and `fdatasync`: the product's method | 357 / 690 | 355 / 690 |
| `O_DSYNC` | 347 / 677 | 351 / 607 |
| Buffered | 365 / 585 | 364 / 660 |
| Two syncs in flight per replica | 457 / 749 | 472 / 758 |
| Four | 554 / 890 | 477 / 849 |
| One thread writes and another flushes | 512 / 910 | 566 / 869 |
| Only two replicas sync | 321 / 589 | 325 / 564 |
| Writers on the CPU that takes the disk's interrupts | 279 / 514 | 344 / 983 |
| The same, with a spinning thread that keeps that CPU awake | 248 / 434 | 222 / 387 |
| One replica alone | 264 / 3,210 | 225 / 461 |

We expected concurrent syncs to remove the half sync for which an entry waits. They lose, because the device serves one
request at a time. With four socket crossings of 15 µs and half a pipeline interval, the floor is about 0.45 ms at the median
and 0.8 ms at p99, if no thread ever queues.

## Where the time goes

A probe build recorded a histogram per stage, and read its settings from a file, so that one run could try twenty variants
for 1.5 s each. Equal settings varied by about 0.1 ms at the median. With two session loops:

| Stage | p50, µs |
| --- | --- |
| Proposal to apply; one sync takes 250 to 320 | 450 to 530 |
| The rest of the leader: hand-offs and the pipeline interval | 150 |
| Sockets and the generator's loops, both ways | 200 |

The leader makes 165,000 reads of 3.8 µs and 125,000 writes of 7.5 µs per second, 1.6 cores in all. A loopback write includes
the receiver's half of TCP. Each commit is answered on about 26 connections, one after the other.

## What did not help

| Change | Result |
| --- | --- |
| Reno instead of the kernel's default, BBR | p50 741 and 781 µs against 840 and 956 in another run; not separable from the variation between runs, and Java cannot set it |
| A core of its own for each hot thread | p50 855 to 958 µs: no gain |
| Polling in the session loops and the log writer | 795 µs against 840. The writer is never idle under load, so its setting was removed |
| A sequencer that blocks | 0.3 ms slower for 0.2 cores |
| Sending to one follower only every 2 ms | The sync is 40 µs faster, but the commit then needs two particular replicas: no gain |
| Proposing only when the leader's writer is idle | 0.1 ms slower |
| One entry in flight | We expected the replicas to sync together and gain. It is 0.29 ms slower than an interval of 50 µs; the default is 75 |
| Clients send three frames per round trip | Halves the frames, but costs 0.1 ms and saves 0.1 core: acknowledgements cost more than reads |
| Background writes of 16 or 32 KiB instead of 128 | No gain; a write takes 170 µs or more whatever its size |
| No background writes at all, as a bound | p99 1.3 to 1.4 ms against 1.6 to 1.7 |

Two options were rejected unbuilt. `io_uring` saves the entry into the kernel, which is a small part of a 7.5 µs write. Unix
domain sockets would probably halve that write, but only in the benchmark: real gateways are not on the leader's machine.

## The log writer's CPU

The disk has one queue, so each write and each flush wakes the virtual CPU of its interrupt, which then wakes the writer's.
Unpinned writers also stalled for 2 to 7 ms about ten times a second in total, apparently behind a polling thread.

| Writers | Sync p50 / p99, µs | Syncs over 2 ms in 1.5 s | Ack p50, µs |
| --- | --- | --- | --- |
| Anywhere | 235 to 261 / 642 to 821 | 4 to 17 | 798 to 863 |
| On the interrupt's CPU: chosen | 215 / 566 and 579 | 1, 0 | 723, 748 |
| That, with the CPU kept awake | 166 and 200 / 389 and 502 | 0, 3 | 663, 697 |

Keeping the CPU awake costs most of a core, and was at first left to the operator; see [below](#keeping-the-disks-cpu-awake). In the finished product, four alternating
12 s runs gave p50 / p99 of 1.03 / 3.6 and 0.83 / 2.2 ms with pinning, and 1.06 / 2.8 and 0.94 / 2.8 without, so the gain there
is within the noise.

## Cores

A session loop is about 90% busy at any load, because it reads more per system call when it falls behind. So fewer cores
means fewer threads. The sequencer meanwhile polls for about half its time.

| Layout | p50, ms | Leader's cores |
| --- | --- | --- |
| Two session loops | 0.80 to 0.96 | 3.3 |
| Six, all polling | 0.73 | 7.6 |
| One | 1.24 | 2.6 |
| One, clients paced | 1.36 | 2.5 |
| The same, but writing after every read instead of after all reads | 1.10 | 2.4 |
| None: all on the sequencer | 2.54 | 1.8 |
| One, and a third of the connections on the sequencer; one to three reads per iteration | 0.84 to 1.03 | 2.4 |

The last row saves a core for little latency, but as a fixed layout it would put a bulk loader on the sequencer. Moving
connections between loops would have touched every session's state. `GuestLoop` moves the whole loop between threads
instead, which neither the server nor the simulator can observe.

Its first version saved nothing: the hosting session thread polled for 100 µs, less than one burst of acknowledgements takes,
so it kept dismissing its guest. With 500 µs the leader uses 2.5 cores. On a contended host, or with TLS, the sweeps exceed
0.5 ms and the loops take their own threads again, up to 4.3 cores.

`session_spin_us=0` shares only the sequencer's thread. One 12 s run gave 0.76 / 1.67 ms on 3.1 cores, between runs of the
default at 0.83 / 2.2 on 2.6 and of two plain loops at 0.86 / 2.1 on 3.3. It would not reach the latency targets either, so the
default is the layout that reaches the target for cores.

## The tail

| Change | p99 with cuts / without (ms) |
| --- | --- |
| After the work in [garbage-collection.md](garbage-collection.md) | 3.3 |
| Yield while polling, no clean-up safepoints | 3.3: no measurable gain |
| Generator on G1 instead of ZGC | 3.15 / 2.0 |
| Render threads at low priority, 3 download streams per replica instead of 4, jitter in liveness probes; measured only together | 2.1 / 1.66 |

[cut-disturbance.md](cut-disturbance.md) continues with the cuts. Without them, the p99 of a commit alone is 1 ms. Nearly every
stall of all fills that the probe logged was a young collection: 3 to 10 ms every 3.4 s on the leader, and as long but rarer in
the generator.

## TLS

Wrapping and unwrapping a 70-byte record takes 2.0 µs and allocates 2.6 KB, on JDK 17 and 25 alike. Direct buffers take 2.2 to
2.6 µs and 3.0 KB, and ChaCha20 about twice that. The time is small beside the system calls, but the leader allocates 600 MB/s
instead of 150, and collections then cover enough of the time to reach the p99. A native library avoids that; see
[tls-engine.md](tls-engine.md).

## Factorial runs

Two runs of the same code differ by up to 0.25 ms at the median, which hid every smaller effect above. Single runs once
showed 0.83 ms by default, 0.67 with Reno and 0.55 with the disk's CPU kept awake. We nearly believed both gains; `ss` then
showed that BBR paces these connections at 500 Gbit/s or more, which delays nothing.

So a probe build switched seven factors every 300 ms, through all 128 combinations in one run of 39 s. Each effect is the
difference between the halves of that run, in trimmed means or medians of the 100 ms buckets. Factors that were wired to
nothing showed up to 0.05 ms at the median and 0.16 ms at p99 on a contended host, so only repeated signs count. Each number
is one run, on a second 32-core machine.

| Factor | Change of p50, µs | Change of p99, µs | Decision |
| --- | --- | --- | --- |
| One idle-priority spinner on the disk's CPU | -56, -49, -156, -123 | -146, -106, -528, -512 | Adopted |
| Two spinners, one per follower | -47, -50 | +92, 0 | See below |
| Clients pace from 2 unanswered commands instead of 48 | +10, +1, +1, +40, -87, -148 | -86, -437, -160, -40, -96, -768 | Adopted, from 8 |
| One socket read per iteration instead of 3 | -16, -12, -16, -4 | -10, -39, +112, +36 | No |
| Ten | +47 | +90 | No |
| At most 3 socket writes per iteration | -5 | -4 | No |
| Pipeline interval of 40 µs instead of 75 | +22 | +8 | No |
| Of 125 µs | +5, +31 | -37, -27 | No |
| No yield while polling | +4 | +4 | No |
| The leader's writer unpinned | +14 | -11 | No |
| The replicas' other threads kept off the disk's CPU | +6, +15, +8, +4, +1 | +56, +72, +68, +32, +64 | No |
| Background writes of 512 KiB instead of 128 | +2 | +286 | No |
| Of 64 KiB | -27, +24, -4 | -207, 0, -16 | No |
| Checkpoints at 6% of the disk's time instead of 20% | -29, -10, -9, -17 | -47, -45, +72, -92 | No: it moves the work to the other half of the run |

Pacing starts at 8 commands, not 2, because the generator polls and most real clients block. Their timers have a resolution
of 1 ms, so the third fill of a small burst would wait for the first one's result.

### Keeping the disk's CPU awake

A spinner that calls `sched_yield` at normal priority gained nothing in three runs, so it must be `SCHED_IDLE`. A Java thread of
that class could delay a safepoint by a second. `LinuxCalls` therefore starts a native thread whose whole body is
`pthread_spin_lock`, and ends it by unlocking. Only followers do this: they have the core to spare, and between machines it is
their sync that the commit waits for.

The first version ran a spinner in each follower. It kept the gain at the median, but buckets with a p99 over 2.5 ms rose from
10 and 9 to 36 and 33 of 130. The stalls were 4 to 8 ms, one or two time slices; we did not trace the scheduler's reason. A
`flock` on the CPU's sysfs directory now admits one spinner per machine, and the count fell instead, from 84 and 70 to 59 and 52
on a contended host.

### Three hundred gateways

At 833 fills/s each, nearly every fill is a frame, and a loopback write costs the sender 7.5 µs or more. The generator's three loops
were saturated: p50 / p99 were 1.55 / 8.2 ms, and 0.83 / 2.4 ms with eight loops and the same replicas, which then use 4.2 cores.
Real gateways do not share three threads, so the generator now has eight from 100 gateways on. This corrects the measurement; it
is no gain of the product.
