# Splits and expiries over many accounts

**Problem.** A split or an expiry visits every row of its instrument. It ran on the sequencer, which sent no heartbeat
meanwhile. On three local replicas at b054972, each of three such commands over 400,000 accounts caused three elections, because
every replica stalled in turn. The client got `duplicate` for its own retry after 0.6 to 1.4 s.

| Option | Result |
| --- | --- |
| Make the loop faster | Without an instrument decoded for each row it still took 290 to 300 ms, twice the election timeout, and it grows with the accounts |
| Yield between rows | Not built. Raft counts an entry as applied when it is polled, so every read, barrier and cut would need to know of a half-applied command |
| Send heartbeats from inside the loop | Not built. It would re-enter Raft from apply, and followers would still not acknowledge |
| Compute the effect before the entry is polled | Chosen |

The leader starts a new entry at each split or expiry, so the state before that entry is the state that the command sees. The
shards copy their rows at a marker, and a worker merges them and computes a `CorporateActionPlan`. The plan is a hint: apply uses
it only for the same command at the same position, and otherwise computes the same plan itself, as it must for an entry that an
older leader wrote. A plan holds arrays and encoded bytes. The five objects per row of the general path would be about 80 MB of
young data, and copying them would be a pause of its own.

| 400,000 accounts, on a shared machine | Sequencer | Workers |
| --- | --- | --- |
| Without planning ahead (`benchmarks/apply`) | 303, 287, 293 ms | |
| With it | 168, 10, 9 ms | 1,157, 601, 454 ms |

The 168 ms were the first run of a process, which is the run that matters: commit still had a loop over the rows for the bounds,
and encoded the command again for each of 10,000 records, both uncompiled. The first moved to the worker and the second is done once.
That was at most part of the cause: on an idle machine at ab3789d the three runs took 72, 2.4 and 2.0 ms, against 143 to 197 without
planning. The remaining 70 ms of the first run were not profiled.

The same three commands on three replicas then caused no election and were `applied` after 847, 505 and 531 ms. Later commands
still wait that long, since they follow the split in the log.

A fill that resolves a very long chain of pending corrections still applies in one piece.
