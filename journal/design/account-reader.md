# A credential for some accounts

**Problem.** A legal entity's risk team may see only its own accounts, but the role `reader` sees the whole firm. A mistake here shows data to the wrong people, and
no checksum notices.

| Option | Consequence |
| --- | --- |
| A condition on the role `reader` | Every existing test of that role allows everything, in the replica, the shard servers and the relay of HTTP. Each one that is missed is a leak, and so is each that is added later |
| **A role of its own** | Every such test refuses it. Each read has to be opened deliberately |

The first draft listed the role's reads in `AccessRules`, and filtered them in the replica. Reading the callers showed two leaks before it ran: a shard server asks the
same rules and answers position reads itself, and HTTP asks them and then relays the read with the replica's own credential. So the rules give the role no account at all.
Only a replica's session, which passes the condition to the sequencer, answers anything more.

A hidden account gets the same error as an undefined one, so names cannot be probed. A condition with an empty value is refused: an account is defined before its
attributes are set, so it would match every new account for a moment.

## On a sharded cluster

Voters hold no desk and no attribute of an account, and the change stream comes from the voters. Only the last option was built.

| Option | Against it |
| --- | --- |
| Voters keep desks and attributes again | Gigabytes per voter at 50 million accounts, for a role that few clusters use |
| Shard servers check the condition for reads, and the voters only for the stream | Two places that can leak, and the stream still needs the accounts |
| The replica asks the shard servers about the accounts of each page of the stream | A logged marker per page, a few hundred times a second |
| **The replica loads the principal's accounts as a bitmap, and relays its reads** | Any change of an account discards the bitmap, so a cluster that opens accounts all day scans them for most requests. That was not measured |

Shard servers and the rules are unchanged: they give the role nothing. The replica tells the role that the cluster is unsharded, so no client needed a change.

Two traps were found by reading. A page of the stream must end at the position of its request: it could otherwise pass the first fill of an account that is newer than the bitmap,
and that fill would never be delivered. And a gateway may log a lookup of accounts, so the new selection by attributes has the type of a row read, which a gateway may not log.

The independent check found a third: the replica tested the permission at its own position, and the shard servers answered at a later one. So 37 of 36,123 answers had
a fill from after the account's move to another desk. The replica now also tests it once it has applied the answer's position. Repeating the read until no account
has changed would starve it in a cluster that opens accounts all day. An account that leaves and returns during one read can still show a position from in between; its change stream shows those too.

**Not built.** Reads by desk or
instrument, fills and the stream's reference data each need a filter of their own; a transfer's record, for example, names both accounts. Each streamed change costs a lookup of its
account on a shared scan thread, which was not measured.
