# Backups, ends of day and deletion on shard servers

## Problem

The voters of a sharded cluster have no rows, so their files alone were no backup once history could be deleted. And nothing could be deleted: a cut's
root was only in the history, and no rule tied the deletion to the slice files. [slice-durability.md](slice-durability.md) has the model that these rules follow.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Which voter checkpoint | One taken after the slice files are confirmed. Its state lists their checksums, so the manifest needs no list, and a restored server checks its files against the log as always | The one at the slice checkpoint, as first designed. Its state has no confirmed file, so the backup would need a second source of truth |
| Which slice files | The confirmed files of the retained checkpoints, online and offline alike | Also the newest unretained one: the servers may delete it during the download |
| Two copies of a slice are down | Warn and go on. The backup has the history, and that is when one is wanted most | Failing |
| Waiting for the files | A timeout without progress. Servers now report every 64 MiB | One timeout: a paced write of a server's share takes longer than the default |
| The new map | A genesis with another cluster ID empties it, and the leader assigns by the function that `restore` used. The ID ends in a hash of that map, so two machines cannot disagree | `restore` rewriting the checkpoint, which changes the bytes that all voters must share; a command of its own, which would do nothing else |
| A missing file in an offline backup | Its confirmation is forgotten, so the restored copies compute it as they do any unconfirmed retained file. The stable position falls to the start of the history, or the last checkpoint could delete what they need | Leaving it confirmed: the copies would get there too, after twelve failed downloads of each file |
| An end of day | The pin is itself a retained slice checkpoint, and keeps the cut's root | A sealed file for each root: a new kind of file to copy, repair and back up. The price is 30 kB of each voter checkpoint per retained day at 256 slices |
| A backup's checkpoint | Never the start of the history, so releasing it needs no exception | The model's deferred release |
| History above the stable position | It stays out of the file list, which is what keeps a file on the voters' disks | Marking its segments hot, which would also load their indexes |
| Verification on many machines | The first run reads everything, and its cluster ID is the proof of that | Each of 27 machines downloading the whole backup |

## Mistakes

- The voters dropped their checkpoint at a retained slice checkpoint as redundant. The history would then have started before the oldest slice file,
  with retained cuts between the two that nothing could rebuild. Found by reading.
- A restored voter answered the slice map of the backup until its genesis was applied, and the first client failed with servers that it had never heard of. The simulator found it.
- The first simulation with deletions damaged one file on all three copies, as it always had, and then deleted the history. That is outside the failure model.
  A third of the seeds now delete history and keep their disk faults within one domain; the others keep every fault, and all history.

## Time

`benchmarks/sharding/restore.py`, with 3 voters and 6 shard servers on one idle machine of 32 cores, heaps of 6 GB, and three alternating runs. Seconds, with
each command's start of a JVM. The old cut had the same bytes after the restore in every run.

| Rows | Backup's size | Backup | Restore of nine disks | Start | Past cut | Old cut after the restore |
| --- | --- | --- | --- | --- | --- | --- |
| 8 million | 315 MB | 4.1 to 5.5 | 4.6 to 5.4 | 5.5 to 6.1 | 2.3 to 3.2 | 9.8 to 12.4 |
| 32 million | 1,677 MB | 10.9 to 12.7 | 8.1 to 10.2 | 8.5 to 10.7 | 5.2 to 11.1 | 10.5 to 12.2 |

No median grows as fast as the rows. The old cut's time does not follow them at all: a backup has only the retained checkpoints, so the cut is replayed from the
last of those, which for a small book is position 0. That replay can be 500 million commands long, once for each batch of slices, and has not been timed at that length.
The rebuild [without a second table](streamed-old-cuts.md) has not been timed against its predecessor.
