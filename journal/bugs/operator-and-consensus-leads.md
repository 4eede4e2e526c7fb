# Leads of the operator's tools and of consensus

Two model testers ended their reports with leads that they had no time for. This is where each went.

| Lead | Outcome |
| --- | --- |
| `cut retention 6M` means six minutes | [Fixed](months-read-as-minutes.md) |
| Retention deletes archived files that a stopped replica's backup needs | [Fixed](offline-backup-deleted-history.md), with [the deletion itself](unconfirmed-checkpoint-deletes-archive.md) |
| The archive's read-back is cached, and a retry skips the directory sync | [The first loses nothing, and the second is fixed](unconfirmed-checkpoint-deletes-archive.md) |
| A stray file hides every checkpoint | [Fixed](stray-checkpoint-file.md) |
| `backup` deletes a user's files in `scratch/` | [Fixed](backup-deletes-scratch-files.md) |
| An interrupted `restore --directory` refuses the repeat | [Fixed](interrupted-local-restore.md) |
| `restore` copies all cold files to the local disk | [Fixed](restore-exceeds-disk.md) |
| Split shared cuts keep past cuts `overloaded` | Gone with [its cause](offline-backup-shared-cuts.md) |
| A single voter never rewrites a corrupt newest checkpoint | Fixed: `FileRecovery.retryRepair` requests another |
| `accepts_fills` ignores commit progress | [Fixed](stale-health.md) |
| A refused `force-quorum` leaves earlier members forced; `Peers.getLink` throws | [Neither loses data](forced-disk-on-clone.md) |

The rest cannot lose data. That is by reading; I did not reproduce or change them.

| Lead | Why |
| --- | --- |
| A failed `open` of a hot file stops each start | The start names the file and deletes nothing. Java does not give the error number, and a wrong owner or a descriptor limit must not count as corruption |
| A replay of many checkpoints exhausted a heap of 512 MB | That is below the documented minimum, and an exit during replay changes no durable file that the log cannot regenerate |
| With one voter down, a connection reset can cost up to 4.4 s | Only a delay, within the documented quorum timeout |
| A silent peer can cost 2 s for each repaired file | Only a delay of the repair |
