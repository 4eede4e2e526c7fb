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

**Not built.** Voters of a sharded cluster hold no attributes of accounts, so they cannot filter the change stream, and the role is refused there. Reads by desk or
instrument, fills and the stream's reference data each need a filter of their own; a transfer's record, for example, names both accounts. Each streamed change costs a lookup of its
account on a shared scan thread, which was not measured.
