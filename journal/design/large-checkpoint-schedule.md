# Checkpoint intervals that follow the checkpoint's size

## Problem

The leader logged a checkpoint every 8 million commands or 1 GiB of log, whatever its size. Earlier measurements of 0.3.0, at
250,000 fills/s: a book of 200 million rows has a checkpoint of 2.45 GB, whose paced write takes 51 s, and the next one was due
after 32 s. So checkpoints overlapped, fills copied the pages of each open one, and 306 bytes of checkpoint were written and
retained for each fill. A sharded voter has no rows, but its 10 to 50 million accounts make the same problem smaller.

## Options

| Option | Verdict |
| --- | --- |
| A formula of the row count | Misses accounts, instruments and marks, which are all of a sharded voter's checkpoint |
| A multiple of the previous write's duration | Already limits early checkpoints. As the only limit, it lets a slow disk make the replay and the log unbounded |
| Never start one while another is unwritten | The same for a stalled writer. The paced writer would also never learn that it is late |
| Incremental checkpoints | A new file format, and uniform keys change most pages in one interval anyway. Not built |
| **Scale both limits by the last file's size over 512 MiB, at most by 8** | Chosen |

512 MiB is about the log of 8 million fills, so a checkpoint costs about as many bytes as the log that it replaces.

The leader also delays a due checkpoint until it has written the previous one, but only until twice the limit. Before, the
arrival of the next checkpoint ended the pacing of the previous write. Now each replica evaluates the schedule and ends the pacing
at that same position, so a follower speeds up when the leader does. A follower with a slower disk, a replica that catches up and a
client's own `Checkpoint` can still overlap; the applier's limit of four stays.

My first version delayed every checkpoint that followed an unwritten one. `BlockedLeaderScenarioTest` showed the cost: a leader
with a stopped writer hands over when it reaches that limit, which then took seven intervals instead of four. Now only the second
unwritten checkpoint is delayed, and it takes five.

## Gain

Computed from the earlier file sizes with the schedule, which `CheckpointScheduleTest` checks. No cluster ran at these sizes.

| Rows | Checkpoint | Longest interval, million commands | Checkpoint bytes per fill at that interval |
| --- | --- | --- | --- |
| 2 million | 27 MB | 8, as before | 3.4, as before |
| 20 million | 270 MB | 8, as before | 34, as before |
| 60 million | 770 MB | 8 to 11.5 | 96 to 67 |
| 200 million | 2.45 GB | 8 to 36.5 | 306 to 67 |

At 200 million rows and 250,000 fills/s the interval is 146 s, so one checkpoint is open a third of the time.

## Costs

- The longest replay at 200 million rows grows from 3 to 13 s at the earlier 2.8 million fills/s, and so does that of a past cut.
- The log takes up to twice the checkpoint's size. It recycles only 1.5 GiB of segments, so the rest is zero-filled again.
- The size is that of the previous checkpoint, so it lags one interval during a first load.

## The longest interval grows only on request

The growth was first on by default. A review of the changed promises found that it weakened one of 0.3.0 for existing users: a replay of at most
`checkpoint_commands`, which an operator may have built a recovery time on. Now the early interval follows the size by default, from 2 to 8 million commands, and checkpoints
still do not overlap. Beyond that, `checkpoint_growth_limit` must allow it; the table of gains assumes 8. Sharded voters are not affected: their checkpoints have 120 MB at clearing size.
