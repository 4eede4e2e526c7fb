# A new learner's disk could not be backed up

Found by a model tester of the operator's tools, who followed the takeover guide.

## Symptom

A learner with an empty disk had caught up and served, but was still copying cold files, when the voters were lost.
`backup --data-directory --omit-missing-history` failed with "cannot omit history that no end of day has archived", and no tool recovered the positions.

## Cause

The omission was a logged `DeleteHistory` up to the first checkpoint after the missing files, and that command never passes the archived position.
The earlier test removed only old files. A learner copied cold files in descending order of their names, so every `history/` file came before every
`checkpoints/` file, and such a disk always lacked the last end of day's checkpoint.

## Fix

The backup starts a new cluster, so it deletes in its own state with `StateMachine.forceHistoryDeletion`, which may pass the archived position.
Segments of open dates stay, so retries are still duplicates and the next `eod` archives them. The target is the first checkpoint that is still retained after
the replay; the listed one could have been thinned, which would have selected a missing one. Cold files are now copied by descending position.

Each released cut used to take a position, so the takeover guide could have preferred the learner with fewer fills. None does now.

A model tester of this fix found that a segment without bookings after the last end of day is cold but not archived, so it stayed listed. Missing segments are now removed by name.

Dropping only the missing checkpoint was considered. It does not help when no earlier one exists, which is this case.

## Test

`BackupScenarioTest.offlineBackupNeedsOnlyTheNewestCheckpoint`.

## Cost

If a lost segment held bookings of a date that was frozen but not archived, exports of that date lack them; this was not tested.
Such a backup also lacks the intraday cuts of open dates before its first checkpoint. Under version 1 the option is still refused.
