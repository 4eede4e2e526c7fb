# Forcing a quorum with a moved disk

## Problem

[Resumption](resuming-a-voter.md) made one use of `force-quorum` unsafe that was safe in 0.1.0. B's volume moves to a new
machine while C is unreachable, and the operator forces A and B. They commit B's `JOIN` and fills. Later B's first machine,
which has not rebooted, starts the replica on a copy of the disk. Its record matches, C's log has no later `JOIN`, and the two
elect a leader without those fills. Only one disk was old, so that is within the guarantee.

## Options

C and the old machine see exactly what they see when A is down and B's process restarts, which must resume. So no rule on
their side can help, unless it involves time.

| Option | Verdict |
| --- | --- |
| Tie the record to the inode and device of the log | A block-level copy keeps both, and the old machine may hold the original |
| The record expires after T, and a forced process must be older than T | Every long outage then needs an operator, and every forced quorum waits |
| The disk names the location of its record, and a voter elsewhere refuses to be forced | Chosen |

I had taken the refusal for a loss of recoverability. It is none: an empty replacement for each missing voter gives a quorum
of all voters without waiting for its transfer, and commits the `JOIN` where every later majority sees it.

The location is a hash of `/etc/machine-id`, the host name and the record's path. Clones that share all three count as one
machine. A committed `JOIN` replaces the location.

## Results

| Variant, with 3 voters, 2 terms, 2 entries and restarts of one voter | States | Result |
| --- | --- | --- |
| The refusal, 2 restarts | 1,940,227 | Holds |
| The refusal, 3 restarts, which reach a force after the move and a `JOIN` | 4,531,705 | Holds |
| No refusal (`BUG_FORCE_MOVED_DISK`) | 55,604 | Counterexample |

I first saved the location when the record started. A voter holds its responses while its hard state is being written, and
three availability scenarios with a slow disk failed. A process now saves it at its start, unless the disk names another.
