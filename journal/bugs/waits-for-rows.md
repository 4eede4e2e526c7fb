# Long waits beside commands that read rows

[Four open findings](open-findings-of-sharded-clusters.md) named two ways in which a wait grows, and a gap of 23 s without a cause. `RowWaitScenarioTest` has the tests.

## A frame was answered as a whole

| Option | Verdict |
| --- | --- |
| The client ends a frame before each command that may read | It cannot know which fills do, and a frame costs the leader as much as dozens of fills |
| Answer with the decided prefix, and let the client resend the rest | Its later frames are already in flight, so that needs a new attempt for each wait |
| **A further response with the decided prefix** | Chosen. The final response still has every result, so HTTP and forwarding to older clients ignore it |

A batch that the leader holds had not applied at all. After 50 ms it is now divided before its first command that reads. Dividing at once would parse most such batches twice. Dividing
between two commands that read would give a lagging copy one watch per opening.

## A watch waited 30 s for copies that had restarted

A registration or a `JoinCopies` now marks the open watches, which are replaced once they are 0.5 s old. That age doubles with each such replacement for one command, so a server in a crash
loop cannot starve two that lag. It needs no knowledge of which copies are dead.

## A load blamed `no_quorum`

Every load by ID asked all slices for numeric account names. The voters now keep one flag, and answer themselves until an account has had such a name. A load that does need the copies gets `no_shard_server`.

## The gap of 23 s

It recurs whenever the cluster is starved of CPU: `bin/check-faults --shards 6 --slices 16 --rate 10000 --kinds PAUSE_DOMAIN`, with all 12 JVMs on 3 cores of a busy machine. A commit then takes about a second.

| Code | Longest gap of the first fault | Of later faults |
| --- | --- | --- |
| Before the fixes above | 38 s | 9.6 s, 1.9 s |
| With them | 38 s, 32 s | 5.8 s, 1.3 s |
| Also dropping abandoned commands; the run had since gained ends of day and backups, and the load average was 77 and 135 | 51 s, 48 s | 5.5 s, 52 s |

**Wrong guesses:** the fault, the frame's single response, and the watch timeout. The paused domain lasted 0.3 s in the first run, and the two fixes changed nothing.

**Cause.** Each of the five gaps whose gateway was recorded belonged to one with a timeout of 2 s, which a third of them have. A read of rows takes at least two commits, so it outlasts that timeout. The client then reports all
its commands as `unknown`, and ignores their results. Counters in the client showed 400 to 800 abandoned frames still queued at the leader, with late results for 10 to 400 of them and none for a current frame in most periods of 2 s.
Each new command waited behind those until the next read made it time out too. An unsharded cluster has no such serial waits.

A timeout now starts a new attempt, and the leader drops the queued frames of earlier ones. So a fill no longer waits behind an opening that its client gave up while two copies are down. That did not shorten the gap: while two commits take longer than
the timeout, the retry of a reading command times out as well. The gap is therefore an overload that a timeout of 2 s cannot survive, and no defect of failover. The limit of the check is unchanged.
