# A cut of format 1 that no client could read

**Symptom.** Above about 256 million rows, clients failed with `cut part count 29434 is outside 1 to 29000`, for a cut that the log had
confirmed. The manifest must fit in one frame. The documented 400 million rows left out the parts of accounts and instruments.

| Option | Why not |
| --- | --- |
| Reject the command in the state machine | Changes a logged result, and voters do not know the exact row count when it applies |
| Refuse it at the leader, before it is logged | A refused submission reaches the client as an unknown result without its message. It misses past cuts and the cut of an end of day |
| Log it, but report no checksum | Replicas rebuild an unconfirmed cut until it is released, and it counts against the limit for past cuts |

**Chosen.** The cut is logged, rendered and confirmed as before, and its checksum is true. A replica refuses its parts and its manifest
as soon as it knows the header, with the counts and the advice to use format 2. That reaches every client, also of earlier releases.
An end of day pins a cut of format 1, so it still fails above that size.
