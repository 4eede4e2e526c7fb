# A restore needed room for the whole archive on each disk

A lead of a model tester of the operator's tools. With `server.archive_directory`, disks are sized for the open dates, but `restore` copied every cold file to the data directory.
So a backup that had reported success could not be restored on the cluster's own machines.

`Backup.restoreReplica` now stores the files of closed dates in the archive that `--config` names, under the new cluster's ID, as a running replica would. My first design always
did so. That made every restore depend on the archive, which may hang in the same disaster, so it happens only if the backup exceeds half of the free space.

A model tester of this fix found the open dates' base checkpoint only in the archive, because I had assumed a checkpoint at the start of their first segment. The test missed that
twice more, until it logged a checkpoint that a later one made redundant. A file that the archive refuses now goes to the disk
(`BackupScenarioTest.fileThatTheArchiveRefusesIsRestoredToTheDisk`, whose six cases fail if the refusal is ignored).

Test: `BackupScenarioTest.backupThatExceedsTheDiskRestoresIntoTheArchive`. Cost: an interrupted restore on the first machine draws a new cluster ID when it is repeated, and
leaves a subdirectory in the archive that the operator must remove.
