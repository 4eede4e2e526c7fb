# Where the manual promises less than the five promises

A model reviewer compared the manual with the promises in `docs/guarantees.md` as first stated, and listed sixteen exceptions. This entry decides each.
The decisions are reasoned; the tests are those of the named bugs.

| Exception | Decision |
| --- | --- |
| Exactly-once holds per trade date, source and ID | Allowed. Venues reuse IDs daily and among each other, so the three together are the fill ID. A narrower key would drop real fills |
| A closed date answers `unknown`, and an unsent fill can never apply | Fixed in part: a date closes only once its sources have passed it, and `--rebook-closed-dates` books the rest once. A source that the log has never seen remains a known issue |
| A retry can be `unknown`, or a rejected fill can apply later | The second is fixed for evicted clients. `unknown` is allowed: it is never a wrong answer, and a bounded state cannot keep every rejection. See `../bugs/unnumbered-retry.md` for HTTP |
| `force-quorum` with an old disk, a resumed snapshot, a duplicated replica ID, a restore or a takeover can lose fills | Allowed: each exceeds the loss of a minority. The tools refuse whenever a disk holds evidence of a loss, and the cases without evidence are known issues |
| A FIX report can be only in the gateway's store | Allowed: the cluster has not acknowledged it, and the store is synced before the session advances. Lost reports without a gap were bugs, with entries of their own |
| Splits convert a row and retirement removes it | Allowed. Both are logged bookings at or below the cut, and a plain sum of fills would be a wrong position |
| A cut is repeatable only while retained, and a replica may refuse it | Allowed. Nothing is deleted by default, and a refusal is visible |
| After a restore, a position can name another portfolio | No fix is possible, because the lost cluster's last position is unknown. The cluster ID differs, and clients check it |
| An HTTP download can end partial | Allowed: the transfer then fails visibly. The clients verify before they deliver |
| A client is one `RuthvenClient` in one history | Allowed. A restarted process is a new client unless it presents its token |
| A minority's refusal is `unknown`, and a rebooted majority may wait | No fix is possible for the first: a cut-off leader cannot know whether its entry commits. The second costs time, never an answer |
| Amounts have 64 and 128 bits, and a split can divide a mark inexactly | An overflow is rejected, so rows stay exact. The mark is now rounded instead of dropped |
| A shared or past cut is not at its request's position | Allowed: its position still names one real state, and a shared cut includes its requester's earlier fills |
| Positions by trade date are no instant, and FIX `legs` can split a spread | Allowed. The extract has the cut itself beside that view. A venue that reports legs singly gives no boundary to wait for |
| Value at risk is linear, and null if an input is missing | Allowed: no model is promised, and a null is not a wrong figure |
| The latency target is missed, and bulk bookings delay later commands | Open. It is a matter of speed, and `docs/performance.md` has the figures |
