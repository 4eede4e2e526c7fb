# An offline backup split shared cuts

A model tester of the operator's tools found it: `operator/offline-backup-splits-shared-cuts` and
`operator/offline-backup-past-cut-stops-replicas`. Only the replica's apply loop called `beginSharedCuts`, so the backup's replay
gave requests other cuts. The call is now in `EntryPayload.beginEntry`, which both use. No cost. Test: `BackupScenarioTest.offlineBackupKeepsSharedCuts`, which fails if only the replica makes that call.
