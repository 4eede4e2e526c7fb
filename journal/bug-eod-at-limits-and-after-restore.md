# `eod` failed at the cluster's limits, and closed a date against its directory

**Found by** model testers of stalls and of bookings, and a model review of the promises. Shared cases:
`stalls/interrupted-eod-fails-at-memory-full`, `bookings/eod-closes-date-with-missing-fills`.

| Symptom | Cause | Fix | Test in `EndOfDayJobTest` |
| --- | --- | --- | --- |
| At `memory_full`, a repeated `eod` always failed | It downloaded the pinned cut again, whose rebuild was refused | It reads an intact `positions.cut`, and otherwise names `--restate` | `repeatsAnInterruptedRunWithoutDownloadingItsCut` |
| At `disk_full`, `eod` wrote no manifest and freed no file if an instrument had expired | Retirements are bookings, and the checkpoint came after them | The checkpoint comes first, and refused retirements are a warning | `completesOnAFullDiskAlthoughRetirementsAreRefused` |
| After a restore, `eod` closed a date with 1 of 1,001 fills | It moved another cluster's extract aside unasked, against the documents | It needs `--restate`, and `--confirm` if that extract counts more bookings | `keepsTheExtractAndArchiveOfAnotherCluster` |

**Cost.** At a limit, `eod` waits one client timeout for the retirements. No format changes.
