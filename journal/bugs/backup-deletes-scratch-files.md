# A backup deleted a user's files

Found by a model tester of the operator's tools.

## Symptom

`backup` exited 0 and deleted `scratch/report.csv` in its output directory.

## Cause

A directory whose entries all had a backup's names was taken for an interrupted backup.

## Fix

Those names are accepted only beside the `lock` file, which a backup creates first. A new marker file, as proposed, would refuse the interrupted backups of earlier releases. A directory with nothing but a foreign `lock` and such names is still mistaken for a backup.

## Tests

`BackupOutputTest` failed before the fix.

## Cost

None.
