# The restore and takeover guides could lose fills

A model tester of the operator's tools found that the takeover guide chose a stale learner (`operator/takeover-chooses-stale-learner`):
a restarted learner applies nothing without a source, so `applied_position` understates its disk. The guide now backs up each
learner's disk and compares the backups' positions, which also covers a learner that does not start. A new status field was rejected
for that reason. Cost: one backup per learner. That case still follows the old guide.

A model reading the docs found three resend rules; resending from the last fill skips an earlier fill that was retried later.
The one rule is now whole open trade dates, and `restore` prints it. Test: `BackupRestoreTest.printsResendRule`.
