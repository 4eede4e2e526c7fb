# `history delete` released a past cut without consent

**Found by** reading the code. Reproduced on one replica by holding a log write for 5 s: `cut create --at-position 50` was logged first, and
`history delete` without `--release-cuts` then succeeded. The cut failed as released, and its history was gone.

**Cause.** The command line listed the cuts and then sent an unconditional deletion. Only a past cut can appear in an old range between the two.

**Fix.** Under version 3 the deletion carries its condition, as the new type `DELETE_UNUSED_HISTORY`. Its refusal is a conflict with the cut's position,
and the history records it as a plain deletion, so older readers meet no new code.

**Test.** `HistoryDeletionTest`.

**Cost.** A new command type. Apply scans the cuts of the range, which a worker has read before; beyond the catalog's cache of 256 blocks it reads them itself.
Version 2 cannot log the condition, and its leader cannot tell whether the operator has consented. The command therefore needs `--release-cuts` under that version
(`HistoryDeleteCommandTest.everyDeletionUnderVersion2NeedsConsent`), so a scheduled deletion fails until an upgrade is complete. The command of 0.2.0 keeps the race.
