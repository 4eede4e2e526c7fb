# Checkpoints, state transfer and repair

**Problem.** With 100 million fill IDs a replica holds gigabytes of history but only megabytes of positions. A snapshot
that the leader pushes as one stream would resend the history, and would use the one network link that limits the cluster.

**Decision.** The checkpoint is a log command, so checkpoints and history segments are byte-identical everywhere. A replica
pulls the files that it lacks by name, from followers first. Lag, an empty disk, a corrupt file and backup share that path.
The pushed snapshot was not built.

- Pacing is a duty cycle, not a byte rate. One rate would be too slow for a fast disk or would saturate a slow one.
- A restart verifies only the footers of history segments, so its time does not grow with the history's bytes. The scrub and
  every later read verify the blocks.
- The download window is 8 requests of 128 KiB, refilled after each paced write. That paces the source without any state there.

## Failures

- **Downloading the checkpoint last was not enough.** I assumed that it made installation atomic. The test that crashes after
  every file operation restarted at index 20 and 30, between the old 10 and the new 40: the base checkpoints of retained cuts
  arrive earlier and look like the newest checkpoint. Their own dependencies may be gone, and then an intact disk is marked
  damaged, which with one truly damaged disk halts the cluster. Simulator seed 1821 reached the same state. A marker file now
  hides checkpoints above the old one until the download is complete.
- **A cut request could wait forever.** Recomputing a cut waits for pending checkpoints, and a load released only the waiters
  of the newest. The simulator found it.
- **Replaying the log is the slow way back.** On a heavily loaded machine at 250,000 fills/s, a replica that lost its whole log
  needed 9.6 s to receive it again. Compaction still leaves 256 MiB before a checkpoint,
  because installing a checkpoint reloads the whole fill ID index, which a briefly lagging follower must not pay.

## First measurement at 104 million fill IDs

Commit ff6950e, an idle 32-core machine, three replicas on one disk, 250,000 fills/s, one run each of
`bench --scenario restart|rebuild --duration 8s --warm-up 4s`.

| | Until ACTIVE | Acknowledgement p99 before | During |
| --- | --- | --- | --- |
| Restart | 7.1 s | 4.9 ms | 9.6 ms |
| Empty disk | 59.2 s | 19.5 ms | 25.1 ms |

Both times meet their targets, but neither has slack. The restart replayed 1.5 million commands, and may have to replay 8 million.
The p99 ratios say little, because the baselines were far above 1 ms.

The rebuild spent 42 s on the first download, 7 s loading it, 4 s on a second download because a checkpoint had compacted the log
meanwhile, and 4.5 s loading that.

## A shorter rebuild

The replica now lists its peers once more before it loads a download, and `transfer_percent` is 60. The same command at 603dd47,
one run: 34.4 s, with an acknowledgement p99 of 4.1 ms before and 5.1 ms during the rebuild. The two changes were not timed
separately, and the JVM options changed in between. A checkpoint during the load itself can still cause a second download and load.

## Rebuilding between machines

Rebuilding 70 million IDs over TLS between 8-core machines took 67 to 79 s, about 60 MB/s. TLS was not the limit: on one machine
the same code downloaded 200 MB/s over TLS (1aa1ca4). A download used one TCP stream with 1 MiB in flight, and between those
machines one stream carries about 80 MB/s and four carry 180. The pacer also added every late wake-up to its pause.

`experiments/state-transfer/run` downloads through a proxy with a round trip of 2 ms and 80 MB/s per stream. MB/s, alternately:

| Build | Busy machine (load 48) | Idle machine |
| --- | --- | --- |
| One stream, 1 MiB in flight | 53, 52, 45 | 76, 75, 76 |
| Four streams, 4 MiB, and no footer read per chunk at the source | 58, 48, 59 | |
| The same with `AveragingPacer` | 69, 80, 72 | 213, 235, 209 |

The proxy does not limit the sum of its streams, and the run on separate machines was not repeated.

`bench --scenario rebuild --tls --duration 8s --warm-up 4s` at a4e45c7, 32 cores, 104 million IDs, one run: the replica voted
after 25.3 s and served after 29.7 s. The download of 6 GB took 23.3 s and the load 0.9 s. The p99 was 3.8 ms before and 5.2 ms during it.
