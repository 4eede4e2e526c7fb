# The registration of a dead shard server stopped its successor

**Class:** crash. **Found by:** reading `FeedApplier.checkIncarnation`; 700 random seeds missed it, and
`ShardScenarioTest.registrationOfAKilledProcessDoesNotStopItsSuccessor` shows it.

A process sends RegisterShard and loses power. Its command waits in the network, or in a paused follower that forwards it. The next
process registers, and then the old command is logged. The log's latest incarnation is now a dead one, so the only live process exits as superseded.

| Option | Result |
| --- | --- |
| A superseded process registers once more | Two live processes displace each other twice, and two delayed commands still stop the server |
| A counter in the data directory | Empty and cloned disks repeat it |
| The command names the incarnation that it replaces | Needs a new query |
| **The command carries the position at which the process read the slice map** | Chosen. The log accepts only a higher position than the current registration's |

A successor reads after its predecessor did, so its position is at least as high. In an idle log the two are equal, and the first
to be logged wins. If that is the dead one, the successor is rejected, reads a position that now includes that registration, and wins.
