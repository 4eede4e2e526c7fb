# `restore` did not sync the directory that it created

A model tester of the operator's tools found it: `operator/restored-directory-not-synced`. The root was created with the marker,
so `DiskDirectory.open` did not sync its parent, and a power loss could remove it. The creation of both and the marker's deletion are
now synced. Cost: three directory syncs. Test: `BackupOutputTest.restoreSyncsNameOfNewDirectory`, which records the syncs with Flight Recorder.
