# An unconfirmed checkpoint deleted files from the shared archive

A model review of the journal listed it as a suspected loss. It was not shown on real processes.

**Cause.** `ColdFiles` deleted from the archive as soon as this replica had written or loaded a checkpoint. A replica that has diverged
learns that only when two other checksums agree. By then it could have deleted the only copy of history that the cluster retains.

**Fix.** `ChecksumAudit` tells the store when the log confirms this replica's checksum, and only that checkpoint decides a deletion from
the archive. Deletions from the replica's own disk do not wait: a diverged replica is erased anyway, and its peers keep their copies.
Test: `ClosedDatesTest.unconfirmedCheckpointDeletesNothingFromTheArchive`.

**Cost.** The archive's space is freed one commit later, or once a second voter serves.

## Related leads of a model tester of the operator's tools

- *The local copy was deleted before the archived name was durable,* if another replica had just renamed it or a directory sync had
  failed. `Archive.storeFile` now always syncs the name and its parents (`DirectorySyncTest`).
- *The read-back comes from the page cache.* True, but no loss follows: the copy is synced before it gets its name, and a failed sync
  fails the copy. Decay of the medium is left to the scrub and to the archive's own redundancy.
- *A single voter never replaced a corrupt newest checkpoint,* although its memory held the only intact state, so the next restart lost
  everything. It now requests a checkpoint (`FileRepairTest.requestsCheckpointIfNoPeerHasTheCorruptNewestOne`).
- *Retention deletes archived files that a stopped replica's checkpoint lists.* A logged command released them, so nothing retained is lost.
- *An error from `open` on a hot file is fatal.* The replica exits and changes nothing, which loses no data.
