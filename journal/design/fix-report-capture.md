# Where the FIX gateway takes its reports

**Problem.** Release 0.1.0 took reports from QuickFIX/J's `fromApp`, and lost some without listing them: 31 of 50 were
booked after a venue's unannounced reset, 1 of 4 after a gap fill, and 16,387 of 25,001 after an outage across the
session's end. A delimiter inside a data field stopped the session for good.

QuickFIX/J 3.0.0's source shows that these are one kind. The session layer drops its queue of early messages on a gap fill
and on every disconnect, and its parser needs a dictionary for data fields. Without a dictionary it checks no CheckSum.

| Option | Outcome |
| --- | --- |
| Keep the text from `Log.onIncoming` and reconcile on each session event | 0.1.0 did this for rejects. The callback names no connection and runs before a Logon, so anyone who can connect could add reports. |
| Ship a dictionary | Fixes only the data fields, and rejects venues' own groups. |
| Write a session layer | Gives up the schedules, proxies and settings that operators know. |
| A MINA filter after the decoder | Chosen. It queues the report, and gives the session layer only the header. |

A report can arrive in the same read as its Logon, before the session thread has judged that. The connection holds such
reports until `fromAdmin` presents the same `String` instance. Blocking the I/O thread instead would also have blocked
the Logout that refuses the Logon.

The first version booked reports as they arrived. The crash test then saw a new report's outcome with only 16,201 of 21,600
earlier ones booked, because the new one had overtaken the resend. A cut could have shown a sale without its purchase.
Reports behind a gap now wait for it, until a reset, a stop, or five seconds without progress.

## Outages

Taking reports earlier does not save those still in the socket: the 16,387 were one full queue. Delaying the gateway's own
reset would not stop the venue's. So a batch without a result after one second goes to a synced backlog, and reading
continues. Writing every batch there first would be simpler, at two more syncs per batch.

## What counts as missed

The specification lets a gap fill replace application messages, and nothing distinguishes that from skipped heartbeats. A
gap fill is therefore a gap unless this connection received all its numbers, which covers the usual one, for the Logon.

A venue that restarts at 1 and passes the expected number before the next Logon never looks too low. It has also forgotten
the gateway's messages, though, so its ResendRequest from 1 is treated as the same reset.

## Side in the fill ID

Normalizing sell codes would let a cancel with Side 2 find a fill with Side 5, but a resend of a fill that 0.1.0 booked as
`ID:5` would be booked again as `ID:2`. A switch-over date in the store fails when the store is new, or when two sessions
share a source. IDs stay as they were, and an amendment looks its original up under each code of its direction. Gateways
may now look up IDs of their own sources for that.

## CME

CME's pages "Execution Report - Trade Cancel" and "Drop Copy 4.0 Execution Report - Trade Correction" give ExecRefID as
nine characters, the first as the end of the ExecID; the second gives Symbol as the group code. The `<RTRF>` element was
checked against the CME messages in QuickFIX/Go's and QuickFIX/n's parser tests. No live session was tried. A map from
suffix to ExecID in the gateway would have to be as durable as the fills, so the suffix itself goes into the ID.

## The store

QuickFIX/J's file store has no checksum, and its reset recreates files without syncing their directory. The replacement
is one file with two checksummed slots: one `fdatasync` per batch, where a rename would take two syncs. A reset writes both
slots, because falling back to a higher inbound number would skip reports.

## Rate

`benchmarks/fix-gateway` without its baseline, three alternating runs of each version against its own cluster, on a busy
shared machine (load average 9 to 42). Thousands of reports/s in the two rounds after the warm-up:

| Version | Run 1 | Run 2 | Run 3 | Median |
| --- | --- | --- | --- | --- |
| 0.1.0 | 194, 213 | 164, 190 | 177, 125 | 184 |
| This design | 133, 223 | 214, 216 | 215, 217 | 215 |

The noise is larger than the difference, so this shows no slowdown rather than a gain.
