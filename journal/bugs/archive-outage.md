# An archive outage stopped current work

A model tester of the operator's tools found five cases.

| Cases in `operator/` | Cause | Fix |
| --- | --- | --- |
| `blocked-archive-stops-loads-and-risk`, `blocked-archive-stops-change-stream` | Reads of a hung archive occupied the shared query and scan threads for good | `TimeoutDirectory` runs each read on its own thread, gives up after 2 s, and refuses further reads until that one returns |
| `archive-outage-fills-local-disks` | An unmounted archive looked like an empty one, so replicas downloaded all of it | No file of a closed date is downloaded while the archive's root is absent or hung |
| `archive-outage-blocks-eod`, `archive-outage-blocks-named-marks` | The open dates' base checkpoint, and segments without a booking, were only in the archive | Those files are archived, but also stay local |

Tests: `TimeoutDirectoryTest`, `ClosedDatesTest.openDatesNeedNoArchiveAndAnOutageDownloadsNoClosedDate`.

**Rejected.** A separate pool for each kind of reader: a scan learns that it needs a cold file only halfway, and the scrub and the rebuilds
would need one too. Making the open dates' files hot: that changes the checkpoint's bytes, and a new replica would wait for them.

**Cost.** Each disk keeps the open dates' checkpoints, one per 4 million positions, as it does without an archive. The first read of an
outage holds a shared thread for 2 s. [A slow archive](slow-archive.md) needed separate threads after all.
