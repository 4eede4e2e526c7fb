# Old join requests held a shard server's main feed

**Found by** sharded seed 32, once a change in the client had shifted its timing: a server did not serve six of its slices within 60 s.

**Cause.** A server without copies logs `JoinCopies` every 100 ms while its first catch-up feed replays. Its main feed waits at the first one, so the others are still ahead of it after the join.
When a second batch of copies had loaded, the main feed stopped at each of those for the last timeout, 6.4 s, although the new catch-up feed may join only at or after the position at which it started.

**Fix.** Neither feed waits at a request below that position. The seed then serves the six slices after 1.2 s.

**Test.** `ShardedSimulationTest` at the commit before this fix. No scenario forces the sequence.
