# Replay and dismissal could lose or restore FIX reports

Leads of model testers of the FIX gateway.

| Fault | Cause | Fix |
| --- | --- | --- |
| A rollback lost replayed reports with no gap, and a replay into another cluster removed them | Replay neither checked nor saved a history token | It checks the store's, and saves its own before it removes a report. The gateway checks both |
| A stopped gateway's backlog stayed unbooked, with exit status 0 | Replay ignored it | Replay books it under the session's lock |
| A dismissed report returned during a replay | Both rewrote the same file | A lock per directory |
| A dismissed report returned after a power loss | The deletion was not synced | The directory is synced |
| The backlog was booked out of order after the clock stepped back | Files were sorted by wall clock | The time in a name always increases, and a rewritten file keeps it |

The replay's token has its own file, because a running gateway holds the lock of the state file.

## Tests

`StoreOwnershipTest`, except for the sync, which no test in the project can observe.

## Cost

One directory sync per deleted file, and one synced write per replayed file. `--dismiss` waits for a running replay.
