# An offline backup fell back to an old checkpoint

Found by a model tester of the operator's tools. With a lost log and `--allow-damaged-log`, a corrupt file of the newest checkpoint made the
backup use an older one and exit 0 with 100 of 300 fills. The fallback assumed that the log regenerates the file.

It now falls back only if the log contains the failed checkpoint's entry, or, if that checkpoint's header is unreadable, if the log is undamaged.
Otherwise the error names the file, which an earlier backup can supply.
Test: `BackupScenarioTest.offlineBackupOfALostLogDoesNotFallBackToAnOlderCheckpoint`. A first version on real processes passed without the fix,
because its cluster retained no older checkpoint. No cost.
