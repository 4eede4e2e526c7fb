# An intact disk could not be backed up after the others deleted history

Found by a model tester of the operator's tools, from a lead of an earlier one.

## Symptom

A learner was stopped with every file. The voters applied `history delete` or a retention period and were then lost. The takeover's
`backup --data-directory` failed on a file of the shared archive, and nothing else could recover the positions on that disk.

## Cause

The disk's checkpoint still listed cold files that the voters had deleted from the archive, and the backup required every listed file.

## Fix

If no checkpoint can be copied whole, the backup copies the newest one with the cold files that exist, and replays the log, which needs only hot
files. If the log has not deleted the missing files itself, `MissingHistory` derives the `ReleaseCut` and `DeleteHistory` commands that do.
They need `--omit-missing-history`, which the error names, because an unmounted archive looks the same and its history is recoverable.
The deletion takes the place of the final checkpoint, so that the positions of two learners' backups stay comparable.

Keeping archive files until every replica has applied the deletion was rejected: one lost replica would then disable retention.

## Test

`BackupScenarioTest.offlineBackupOmitsMissingClosedHistoryOnlyOnRequest`, for a segment and for an end-of-day checkpoint.

## Cost

One option. A backup with a missing file copies the earlier files a second time.
