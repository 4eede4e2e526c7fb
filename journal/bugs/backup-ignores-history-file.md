# `backup` ignored `--history-file`

**Found by** a model tester of the operator's tools. After a restore that undid a fill that the file had seen, `backup --site` exited with status 0.
No online backup wrote the file, so a job that ran only backups never noticed a rollback.

**Cause.** The command connected by itself, not through `ClientOptions`. To reach the voters from a site, it replaced all settings by the defaults, including the token.

**Fix.** It removes only the site and the replica from its settings, and opens its client like the other commands.
Test: `LearnerCommandTest.backupFromALearnerChecksAndAdvancesTheHistoryFile`.

**Cost.** After a restore, a backup with `--history-file` fails until that file is deleted, as other commands do.

**A gap in the fix.** A model tester of the fixes showed that an offline backup of a stale disk accepted the option and checked nothing. That combination is now a usage error
(`LearnerCommandTest.secondSiteTakesOverFromALearnersDisk`).
