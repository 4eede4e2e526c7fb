# A restart relied on names that were not durable

**Found by** a model, by reading. No loss was shown on real processes.

**Cause.** A process that is killed between creating or renaming a file and syncing its directory leaves a visible name. The next process found the name and skipped
the sync, so a later power loss could remove, for example, the log's directory. Journaling file systems usually hide this.

**Fix.** `DiskDirectory.open` syncs the subdirectories, the root and its ancestors on the same device. It skips those that the user cannot read and write, which it cannot have changed.

**Test.** `DirectorySyncTest.openSyncsTheNamesThatAKilledProcessHasLeft`.

**Cost.** About a dozen directory syncs at each start.
