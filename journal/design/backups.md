# Backups

## Problem

Release 0.1.0 copied all history for every backup, and could not use a surviving disk once a majority was lost. Four
faults were also known: a resumed backup kept a corrupt file for good, a corrupt index file blocked a restore, one
changed character in `backup.json` made `restore` print a wrong last fill, and an interrupted restore blocked its retry.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Checking the manifest | Recompute every field from the checkpoint and the history | A checksum over the JSON, which the backups of 0.1.0 lack |
| Index files | Leave them out | Optional entries in the manifest. The price is a rebuild for the open dates at the first start |
| Incremental backups | Hard-link all earlier files, then resume as after an interruption. A download replaces by rename, so it cannot alter the earlier backup | A chain of deltas, in which deleting one backup breaks the later ones |
| Reading linked files back | A random 256 MiB | All, which grows with history; none, which never finds decay |
| One surviving disk | Replay its log through a `StateStore` and write a checkpoint, so the result is an ordinary backup | Copying the log into the backup: `restore` would need a second path, and could not print the last fills |
| Interrupted restore | A marker in the target, honoured only while no log there has an entry | A sibling directory and a rename, which fails when the target is a mount point |

The offline backup applies uncommitted entries too. A follower does not persist its commit index, and the entries that
it has not seen committed include acknowledged fills.

## Mistakes

Both were found by reading, before a test. The first replay wrote checkpoints without the JOIN list, which a new cluster
does not need. But a checkpoint in the replayed log already has a confirmed checksum, which covers that list. And the
first clean-up deleted every unlisted file below the output directory; it now deletes only names that a backup writes.

[docs/longevity.md](../../docs/longevity.md) has the time of an incremental backup over a large history.
