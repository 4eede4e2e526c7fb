# A log that has lost its oldest segment

## Problem

Raft takes the entry before the first retained one, the base, as committed, because only compaction removes entries. A
deleted oldest segment looks the same on disk, but its last entry may never have been committed. Five of 100,000 seeds hit
this. In two, a leader replaced that entry and the voter halted with a false contradiction. In three, the voter had the
longest log, won every election by all voters, and everybody waited for a checkpoint that had never existed.

## Options

| Option | Verdict |
| --- | --- |
| Start with commit index 0 until a checkpoint is loaded | Ends the false contradiction, but the useless log still wins elections |
| Drop a log that reaches back to no checkpoint | A lost checkpoint looks the same. An operator who deletes `checkpoints/` on all voters would also lose all three logs |
| Drop it once the peers have no such checkpoint either | The same loss, and by then the incarnation has acknowledged entries that it would forget |
| Record the compacted index in the hard state | Chosen |

Compaction syncs its index before it removes a segment. That runs on the allocator's thread, so no commit waits for it. A
log that starts above that index has lost a segment. It is kept if it continues a checkpoint, which is the usual case with
8 trailing segments; otherwise the voter is `DAMAGED` with an empty log, exactly as after corruption of the first block.
The decision is made when the log opens, before any message. Release 0.1.0 ignores the new bytes; a hard state without them
trusts the base once.

The model needed no new rule: this is its restart with an empty disk.

## Stale batches

A block's header has its segment's sequence number, but a disk that was restored and used again repeats those numbers. Two
seeds applied entries of the abandoned history. The first fix compared indexes in one of three readers. Now each extent
keeps a 64-bit hash of its batches' first index, last index and last term, which by Raft's log matching identifies the
entries, and the one function that reads extents checks it for replay, the scrub and offline backups. At start-up, an intact
batch that does not continue the log used to pass for a torn write if it was the last; it is now corruption.

## A deleted segment

Writes to an unlinked file succeed, and a poll found that after up to 250 ms of acknowledgements. The writer now checks the
name after each sync. `Files.isRegularFile` allocates on each call, so it uses one `java.io.File` per segment.

## Wrong files under version 1

A version 1 checkpoint must keep the bytes of 0.1.0, so it cannot list checksums, and a whole wrong history file with a
consistent footer passed every check. Asking the peers alone cannot decide between two copies while the third voter is down.
A local list alone would confirm a file that was already wrong under 0.1.0. The replica does both. What remains: a file
that was wrong before the upgrade is used until a majority of the voters have answered once.
