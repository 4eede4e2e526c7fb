# Replaying a change of units read the archive on the sequencer

**Found by** a model tester of upgrades, by reading. To learn what release 0.2.0 answered, `Version2Units` scanned up to 100 million positions,
including archived ones, inside apply. The replica sent no heartbeat or acknowledgement meanwhile.

**Fix.** `CatalogPreloader` runs that scan on a worker before the entry applies. The offline backup has no workers, and still scans inline.

**Test.** `RetiredRowsTest.replayUnderVersion2ScansTheHistoryOnlyInThePreload` counts the cursors. **Cost.** None; that replica's apply still waits for the scan.
