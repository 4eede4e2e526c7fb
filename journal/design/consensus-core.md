# The consensus core

## Problem

A voter may come back with an old or empty disk, and acknowledged fills must survive that. The prototype runs of Aeron
Cluster, SOFAJRaft and Apache Ratis (prototype measurements, not repeated here) each lost acknowledged fills in that case,
and none reached a p99 under 1 ms with `fsync`.

## Options

| Option | Verdict |
| --- | --- |
| A library, with a gate in front of its votes | The gate is not enough. The commit rule, the leadership check and the read index need the same predicate, and `votedFor` needs an incarnation. That is a fork. The libraries also own threads and clocks, so they cannot run in a seeded simulation |
| Own core that returns batches of work, as etcd's does | The host must then order writes and sends correctly, which is where "vote sent before it is durable" comes from |
| Own core with a non-blocking log port (chosen) | The core polls `getDurableIndex` and `isHardStateDurable`, and one class holds messages back. The host cannot get the order wrong |

Only the last was built; the other verdicts are reasoning.

## Decisions

- **One `QuorumTracker` for everything.** A vote is the value 1, replication is an index, a leadership check is a round
  number. It keeps three values per voter (any state, undamaged, `ACTIVE`), so an acknowledgement sent while recovering is
  never upgraded by a later message.
- **Rounds.** Heartbeat, check-quorum, read index and the filter for obsolete rejections are one counter.
- **Commit notices have no response,** and are sent only when the pipeline is empty or 200 µs have passed. In the test
  with one entry per tick, 1,000 entries cost at most 4,000 messages with two followers, the minimum.
- **No "may campaign" gate.** The first interface forbade a voter without loaded state to campaign. On paper that
  deadlocks with one bad disk: after a restart of all voters, the one with the corrupt checkpoint may have the longest
  log, so it refuses every other candidate, and the others cannot regenerate that checkpoint without a leader. It now
  campaigns one timeout later than the others, and transfers leadership when it can.
- **"Halt on a conflict below the commit index" is too strict** once checkpoints come from any peer. With five voters, a
  follower of a stale leader can load a checkpoint that was committed in a later term. It now ignores such a conflict,
  and halts only if the leader also claims that index as committed. It never truncates in either case.
- **Bootstrap by mistake heals itself.** A voter in term 0 yields its cluster ID to a peer that has held an election.

## What the tests found

- A follower reported `ACTIVE` only with the next heartbeat, so a leadership transfer directly after a restart was
  refused. It now responds when its state changes.
- `RandomizedRaftTest` (6,000 steps a seed; lost, repeated and delayed messages, old and empty disks) hung at seed 90858: a
  follower waited for a checkpoint whose only holder then lost its disk. The test host let each voter take checkpoints
  alone. The replica logs them, so I assumed that every voter writes each one, and changed the test host to match.
- **That assumption was wrong, and the change hid a bug.** Simulator seed 204174, at 603dd47, hung the production replica in
  the same way. The third voter had the checkpoint command in its log, but had restarted before applying it. Committing it
  again needed all voters, including the one that waited for its result. Nothing was lost, but the cluster stayed down. A
  voter now lowers its request whenever it learns of a leader, and the original test host is back. The first version of
  the fix let it reload its own older checkpoint at once, which the simulator's check of the applied index refused. The
  replica now waits up to 10 s for one at or above its applied index. `RejoinScenarioTest` has one test that
  times out without the lowering, and one that fails without the fallback after those 10 s.

Bugs introduced in turn, against up to 10,000 seeds of that test:

| Bug | First failing seed |
| --- | --- |
| A recovering voter counts toward a majority | 19 |
| A follower acknowledges before its write is durable | 260 |
| The read index ignores the term's first entry | 1 |
| Messages for an earlier incarnation are accepted | 3 |
| An earlier term's entry is committed by counting | none |
| A read is confirmed by a round that began before it | none |

I expected the random test to catch all six. The last two need several rare events in order, so each got a scripted test
in `ReplicationTest`.
