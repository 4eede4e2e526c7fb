# A slow archive delayed queries of the open dates

**Found by** the fixer of [the archive outage](archive-outage.md), as a limit of that fix. Reproduced on one replica whose archive takes
0.3 s per read, beside four exports and one past cut of a closed date. `changes` of the newest position failed with "the limit of 32 history scans is
reached", and a past cut of the open date made no progress. A first attempt with 1.5 s per read passed, because the queued reads reached the timeout of an outage.

**Cause.** Readers of closed history shared with all others the scan threads and their limit, the query workers (a search by time), the single
rebuild, and the limits of rebuilds and unconfirmed past cuts.

**Fix.** A request's first position tells whether it may need the archive, because everything after the open dates' base checkpoint is local.
Such requests have their own threads and limits. A search by time tests that boundary before it crosses it. Two rebuilds can now run at once,
so each counts the other's reserved heap, and they share one spare table.

**A gap in the boundary.** A model tester of the fix found that past cuts of the previous, still open date read the archive, and then
filled the local limit. The checkpoint at the start of that date's first segment had been dropped as redundant, so their real base was older than the
files that stay local. That base now stays too (`ClosedDatesTest.openDateWhoseSegmentFollowsADroppedCheckpointNeedsNoArchive`), which
costs one checkpoint and up to 4 million positions of history on each disk.

**Rejected.** Cancelling the archive's rebuild for a local one: regular past cuts would keep it from ever completing.

**Tests.** `HistoryServiceTest.queriesOfOpenDatesNeitherReadClosedHistoryNorWaitForItsReaders`, `SlowArchiveScenarioTest` and `RebuildMemoryTest`.

**Cost.** Two more threads, and with an archive up to four more and a second table while both rebuilds run. Readers of closed history still delay each other.
