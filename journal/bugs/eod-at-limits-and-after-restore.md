# `eod` failed at the cluster's limits, and closed a date against its directory

**Found by** model testers of stalls and of bookings, and a model review of the promises. Shared cases:
`stalls/interrupted-eod-fails-at-memory-full`, `bookings/eod-closes-date-with-missing-fills`.

| Symptom | Cause | Fix | Test in `EndOfDayJobTest` |
| --- | --- | --- | --- |
| At `memory_full`, a repeated `eod` always failed | It downloaded the pinned cut again, whose rebuild was refused | It reads an intact `positions.cut`, and otherwise names `--restate` | `repeatsAnInterruptedRunWithoutDownloadingItsCut` |
| After a restore, `eod` closed a date with 1 of 1,001 fills | It moved another cluster's extract aside unasked, against the documents | It needs `--restate`, and `--confirm` if that extract counts more bookings | `keepsTheExtractAndArchiveOfAnotherCluster` |

**Wrong guess.** The documents said that `disk_full` refuses all bookings, so `eod`'s retirements were expected to fail.
The test for that fix showed that the server exempts them, and the fix was removed. `retiresInstrumentsOnAFullDisk` remains.

**Not fixed.** The heap that is reserved for `eod` is a margin, not a bound. `eod` frees identities but no rows, so a heap
that rows have filled stays at `memory_full` until it is enlarged.

**Cost.** None.
