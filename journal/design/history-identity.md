# One identity for a history

## Problem

0.1.0 identified a history by cluster ID, position and term. It had four gaps:

- A replica that restarts from an old disk holds the same election again and reaches the same term. A client then read
  a position without its acknowledged fill, and got no error.
- Cut downloads presented nothing, so one client received two files for cut N.
- The Python client pinned no cluster in `get_cut`, and `create_cut` replaced its watermark with one without a term.
- A Java read with a `minPosition` above the client's watermark dropped that watermark. This one was found by reading.

## Options

None but the last was built.

| Option | Assessment |
| --- | --- |
| A hash chain over the log | Checking an old position needs a hash for every position |
| A random value logged at each term start | Exact, but changes checkpoints, every watermark and the HTTP API, and helps no 0.1.0 client |
| A new cluster ID at `force-quorum` | Misses a restart of all voters from old disks, and fails clients when nothing was lost |
| Random terms at every election | Rival candidates would depose each other in ordinary failovers |
| Random terms only where a rollback is possible | No format changes, and old clients gain the check |

## Decision

A rollback needs a quorum that no committed `JOIN` vouches for: all voters, or a forced majority. Such an election skips
up to 2^32 terms. To Raft that equals a candidate that timed out many times. Two histories with n elections each then
share a term with a probability of about 2n / 2^32. The cost is ten-digit terms after a restart of the whole cluster, so
the difference of two terms no longer counts elections.

A download checks the watermark on the connection that delivered the manifest, after the manifest. Before it, a lagging
follower's answer would be below the cut, and a client that only downloads would have pinned nothing. The manifest
determines all parts, so they need no check. This adds one round trip to a cut.
