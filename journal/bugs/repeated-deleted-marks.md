# A repeated marks load was rejected after its history was deleted

**Found by** simulator seed 8082561, which fails at feb866ad. Later commits change that seed's timing, and it passes there by chance.
A commit applied under version 1, and its retry under version 3 was rejected as `marks_deleted`.

**Wrong guess.** The reason was first taken as documented, and the model as incomplete. But the manual gives it only for a cut, an end of day or a base. It
says that a repeated load is a `duplicate`, and that marks names keep their answers after a deletion. The model was right.

**Cause.** `MarksCatalog.checkCommit` rejected the repeat of an unloaded version at or below the oldest position, although the catalog had its result.

**Fix.** From version 3 on it is a duplicate. Version 2 is released and keeps its rule, so the model accepts the rejection only for a repeat that
version 2 logged while the version was unloaded and its history deletable.

**Tests.** `repeatedMarksLoadIsADuplicateAfterItsHistoryIsDeleted` and `version2RejectsARepeatedMarksLoadAfterItsHistoryIsDeleted` in `BookingModelTest`.

**Cost.** Whoever loads such a version again learns that it needs a new name only from the cut that names it.
