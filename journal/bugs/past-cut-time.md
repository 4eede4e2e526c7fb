# A past cut had the wrong time, or was empty

A model tester of streams found both cases. A past cut at a fill had the time of the last other command
(`streams/past-cut-has-earlier-time`). A time before the cluster existed gave an empty cut (`streams/past-cut-before-first-command`).

**Cause.** The replay's fast path of fills does not advance log time. The commands that create a cluster have log time 0, which precedes
every requested time.

**Fix.** The replay ends with the time of its last fill, and the search refuses a position with time 0. The time is in the cut's bytes,
and a replica stops if it rebuilds other bytes than were confirmed. So the catalog entry of a past cut records whether version 3 created
it, and keeps that through a release. Only such a cut gets the new time, at whatever position.

**Rejected.** Selecting by the active version would stop a replica that renders an unconfirmed cut just before the activation. Selecting
by the version at the cut's position would leave new requests for old positions wrong. A marker time of 0 in the entry would make the
binary search for expired cuts release every earlier cut.

**Test.** `PastCutTest`. It needs a checkpoint first: fills in the same batch as the genesis take the slow path, and have the right time.

**Cost.** Three more values of one checkpoint byte under version 3. Past cuts of version 2 keep their earlier time.
