# Past cuts and shared cuts

**Problem.** The desk could not ask what the firm held at 10:15:00. And each request took a cut of its own, which every
replica renders, one after another.

**What the log records of a past cut.** Its time, marks name and cluster ID are known only after a rebuild.

| Option | Assessment (on paper) |
| --- | --- |
| The leader rebuilds before it logs the request | Two rebuilds in sequence, the first on the replica that carries the fills |
| Leave the fields empty | `cut list` would show the time of the request |
| **Each replica logs them in the entry of its checksum report** | One rebuild, on all replicas at once. The last description before the confirmation is that of a confirming replica |

The result is a `duplicate` with position N, because clients and their retry records assume that `applied` carries the
command's own position. A follower may have applied N but not the request, so it now takes a read index before it says
that a cut does not exist. The retention period would release a past cut as soon as its true time is known, so past cuts
end with their history instead.

**Time to position.** Checkpoint times could narrow the search, but version 1 has none and a reset lowers them. A search of
the history records needs no state. Its steps double from the end, so a recent time touches no cold file. A time is final
only once log time has passed it; on an idle cluster that never happens, so the client first logs an empty command.
Refusing every time between the two ends of a reset would have refused all times until 2072 after one wrong clock. Only
times next to a wrongly timed command are refused.

**Sharing.** Sharing whenever no row has changed would give a new request a cut with an old time. Sharing only between
adjacent commands fails under load, because fills interleave. Requests in one log entry were all pending together, so
any position in that entry is a valid answer, provided that the client has no earlier command in it. The leader checks
that, and otherwise holds the request for the next entry, as before.

**Positions by desk or instrument.** Both scan a snapshot on a query worker. The index by instrument would be faster for
one of them, but needs a second path and a merge of the shards. The answer is built whole and limited to 500,000 rows: a
streamed one would let a stalled reader pin the snapshot.
