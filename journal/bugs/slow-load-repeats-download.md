# A replica with a slow load downloaded checkpoints forever

A model tester of stalls reproduced it from the journal: `stalls/slow-load-repeats-download`.

**Cause.** The log was reset only after the state had loaded. By then the leader had compacted past the checkpoint again.

**Fix.** The log is reset as soon as the download is durable, so voters and learners store entries during the load. The checkpoint's `JOIN`s
take effect at the same moment, because a voter judges resumed peers by its own log. No cost.
Test: `ReplayTest.followerStoresEntriesWhileItLoadsAnInstalledCheckpoint`.

A replica still leads only once it has replayed its log, which takes as long as before.
