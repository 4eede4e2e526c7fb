# What grew with closed dates

**Problem.** In the first run of 1,800 dates the checkpoint grew from 180 to 409 kB and the summary from 2 to 15 kB, and
one disk replacement took 51 s. [That entry](soak-results.md) blamed the list of files alone. There were four causes.

| Cause | Growth | Change |
| --- | --- | --- |
| Retained files, in the state, the header and five collections in memory | About 90 bytes a date, by their encoding; each checkpoint also sorted them on the sequencer | A file list on disk |
| Recent cuts, whose eviction threshold rises to 4,096 | The summary reached 58 kB | Evict also at 32 closed dates |
| Retired IDs, one bit each | 63 bytes for 400 options | Adjacent full blocks merge |
| The last trade date of each row, run-length encoded | 3 MB from date 200 to 1,800 at 2 million rows, with the amounts | Rules only ask whether it is closed, so closed ones are written as one date |

The last one was invisible at 21,000 rows, where it had levelled off by the first sample.

## Where the list of files lives

| Option | Assessment (on paper) |
| --- | --- |
| A packed array in memory, loaded from a file | No read can fail, but it still grows, and so does the start |
| More keys in the catalog of cuts | A retention period deletes files at each checkpoint, which would rewrite 1 GB each time in year seven |
| Deletion by a watermark, without a rewrite | A backup would have to load the state to learn which checkpoints are pinned |
| **A second file in the catalog's format** | 1.6 MB for 46,000 files, rewritten about once a day, and exact |

The state machine decides the entries and the store adds sizes and checksums as it writes them. The price is that a
lookup of a cold file can now fail. Whether a file is cold is decided from its name, so only readers of the past, the
scrub and deletion see that failure, and deletion treats it as "keep". The time of the next checkpoint to expire stays in
the state, because the leader polls it on every tick.

## Replaying a log that is small but old

The log keeps 256 MiB for followers. In a quiet cluster that was 600 dates, and an empty voter wrote all 1,200 of their
checkpoints. Letting an empty voter ask for a checkpoint first would change the rejoin rules, and not help one that was
down for a month. The log instead starts at most eight checkpoints back. Their indexes are in the header, or a restarted
leader would offer the old entries again. Two would do for a quiet cluster, but an end of day and a backup take three within
seconds, and a download makes the follower rebuild its ID index.

A first version only hid the entries. A restart then took a median of 1.78 s after 1,800 dates and 1.43 s after 20, in seven
alternating pairs. The guess was the scan of 5,400 files; the replica's log showed that the time passed before it listened,
where it recovers its Raft log. The segments are now removed.

## Reads on the sequencer

A worker repeats a command's lookups on a copy of the catalogs, and apply finds the blocks in the cache. Trying the cache
first would save two thread hand-offs per cut, but needs a second mode in every table. A follower scans an entry for such
commands; a section without a principal has only fills, so it skips those whole. A command can still miss the cache if its
batch needs more than 256 blocks, or if a checkpoint replaces the file between its preload and its apply.

## The archive

Names with a checksum let clusters share files, so none could delete any. Reference markers per cluster would race with a
restore. Each cluster now has a directory, at the price of a second copy after a restore. A replica deletes only at or
below the position of a logged deletion, so one that lags cannot remove a newer file.

## Faults found on the way

- Stored segments have negative block numbers, and the cursor's binary search used an unsigned shift.
- The checksum table of an archived file stayed after its deletion. The simulator waited for that table's repair for ever.
- A file that was released during its download stayed until the next checkpoint.
- Release 0.1.0, started on an empty disk in an upgraded cluster, installed a version 2 checkpoint and then waited as
  damaged. A version field in the header passed the simulator's test and did nothing for the real release. A footer with
  format version 2 stops it during the download.
