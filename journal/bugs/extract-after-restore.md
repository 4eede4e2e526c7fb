# Extracts were misjudged after a restore, a restatement or a move

**Found by** a model tester of end of day and restores. Unless a class is named, the tests are in `RebookingArchiveTest`.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| After a restore, `eod` valued a date at the next day's marks | Only this cluster's cuts supplied the earlier marks version | The replaced manifest supplies it; refused if it is not loaded | `ValuationTest.extractOfAnotherClusterKeepsItsMarksVersion` |
| An archive from after the backup counted as the restored cluster's: `eod` failed, and a rebooking doubled a fill | An extract was judged by its cut alone | One that lists an open date as closed is foreign. Two different archives of a date are refused | `archiveOfAClosingThatARestoreUndidIsNotRead` |
| A restatement unlisted a verified archive once its history was deleted or unreachable, or moved it after a restore | Each revision verified the archives again from the history | It takes over those of this cluster's earlier revisions | `restatementsKeepTheArchiveOfDeletedHistoryAlsoAfterARestore` |
| A date was booked twice if its two extracts were missing and it was over 32 dates old | Gaps were found by the summary, which lists only recent dates | The preceding date must be closed by a present extract. After a date without fills, the next cut must name its end of day | `findsAGapInTheExtractsWithoutTheClustersListOfRecentDates` |

The last test uses recent dates, to be fast, and checks that the new rule refuses them before the summary does. Before the fix it failed only by its message.

**Cost.** After a restore, `eod` needs the closing marks loaded again. A restatement reads each archive for its checksum.

**Faults of the first version**, found by a model tester. With the undone closing it also moved the archive of a date that was closed before the backup, and a second restore
chose the same subdirectory and failed (`repeatedRestoresKeepTheArchiveOfAClosingBeforeTheBackup`).
