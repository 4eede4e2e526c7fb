# The simulator

## Problem

Recovery code runs rarely, and its bugs need several faults in a particular order. Real processes give a few faults a
minute and cannot repeat a run.

## Decisions

- **Simulate the platform, not the components.** The production replica and client run unchanged. Every product bug
  below is in the connections between components, which mocks would have replaced.
- **TCP, not datagrams.** A partition delays a stream, a reset loses its tail, and a power loss leaves it half-open.
  Loss, repetition and reordering within a connection are injected only into Raft messages and chunks.
- **The model follows the committed log,** not the clients' history, so each answer is checked when it arrives, without a
  search for a linearization. I wrote it after reading the state machine's rules, with other algorithms; a misreading of
  the domain that both share is invisible to it.
- **Checks run as events of their own,** because a `CompletableFuture` swallows an `AssertionError`. For the same reason
  every frame is searched for the text of a `java.lang` exception, which a client's retry would hide.

## Product bugs

Seeds are those of the commit at the time.

| Seeds | Bug |
| --- | --- |
| 1 of 2,000 | A crash during a transfer left an older retained checkpoint as the newest local one, without its own files. The intact disk was marked damaged |
| 2 of 15,000 | Refused commands were charged to a connection's quota, which only a new log entry reset. After a full disk, a lone client was blocked forever |
| 1 of 15,000 | A checkpoint load completed only the newest "checkpoint written" future. A rebuild that waited for an earlier one hung, so the replica never served that cut |
| 1 of 15,000 | A flipped bit in the open history segment was never repaired, so its cuts were unavailable until the next checkpoint |
| 1 of 8,000, after the sweep below | A follower waited forever for a checkpoint that was lost with the old leader's disk, and blocked the quorum; see [consensus-core.md](consensus-core.md) |

None lost data or gave a wrong answer.

## Bugs in the checks

The model at first accepted a second opening position on the same date, and did not know that end of day unloads old marks.
It also did not expect that the client reports the rejection of a retried administrative command as unknown.

## Can the checks fail?

Bugs introduced in turn; failing seeds among 0 to 299.

| Bug | At first | With disk images |
| --- | --- | --- |
| The log is never synced | 242 | not rerun |
| Reads skip the read index | 46 | not rerun |
| A recovering voter counts toward a majority | 4 | not rerun |
| A follower acknowledges before its `fsync` | 0 | 213 |
| A vote is sent before it is durable | 0 | 179 |
| An earlier term's entry is committed by counting | 0 | not rerun; `ReplicationTest` has a script for it |

I assumed that random power losses would expose an early acknowledgement. They did not: the window is a fraction of a
millisecond, and the leader's copy must be lost too. `DurabilityChecker` now recovers images of the disks at elections and
commits, so no fault has to hit the window.

## 100,000 seeds

Seeds 0 to 99,999 at commit 1d5da78 took 1,032 s on 8 threads of a busy machine, at most 83 ms of one thread per seed.
99,996 passed. Seeds 36357, 70664, 70762 and 79825 failed the check that an applied index never decreases. In each, the
replica had correctly reloaded a checkpoint after finding a flipped bit. The check allowed that only while the bit was on
the disk, and the reload deletes the file first. It now allows a reload in any process that could have read a flipped bit.
That changes no random draw, and the four seeds pass with the same product code; the others were not run again. That rule
was looser than necessary, and is now one reload per flipped bit; the four seeds pass with it at e83c6bf.

Seeds 200,000 to 207,999 at 603dd47 then found the lost checkpoint, so 100,000 passing seeds do not exclude a bug. After that
fix, `bin/simulate 0 100000 12` at f14c931 **passed all 100,000 seeds**, in one run of 775 s on a busy machine.

| Counter, at f14c931 | Count |
| --- | ---: |
| `KILL` | 166,682 |
| `POWER_LOSS` | 167,984 |
| `POWER_LOSS_OF_ALL` | 168,221 |
| `PAUSE` | 167,417 |
| `THREAD_STALL` | 166,939 |
| `BLOCKED_FSYNC` | 166,342 |
| `CLOCK_JUMP` | 167,901 |
| `MINORITY_PARTITION` | 153,388 |
| `ONE_WAY_PARTITION` | 168,485 |
| `RANDOM_PARTITION` | 166,073 |
| `CONNECTION_RESET` | 167,480 |
| `UNRELIABLE_FRAMES` | 167,053 |
| `IO_ERROR` | 166,927 |
| `IO_ERROR_ON_ALL` | 167,547 |
| `FULL_DISK` | 168,014 |
| `OLD_DISK` | 85,531 |
| `EMPTY_DISK` | 85,194 |
| `BIT_FLIP` | 83,973 |
| `CLIENT_RESTART` | 165,469 |
| `LEADERSHIP_TRANSFER` | 166,357 |
| `FORCE_QUORUM` | 94,025 |
| `LEADER_ELECTED` | 490,339 |
| `LEADER_LOST_QUORUM` | 11,848 |
| `LEADER_RESIGNED_FOR_DISK` | 4,612 |
| `LEADERSHIP_TRANSFERRED` | 42,532 |
| `UNSYNCED_WRITE_TORN` | 127,550 |
| `HALTED_ON_IO_ERROR` | 297,779 |
| `HALTED_ON_CORRUPT_LOG` | 1,695 |
| `REJOINED_WITH_INTACT_DISK` | 536,835 |
| `REJOINED_WITH_OLD_DISK` | 57,756 |
| `REJOINED_WITH_EMPTY_DISK` | 57,155 |
| `LOG_CORRUPTION_REPAIRED` | 5,424 |
| `SEALED_FILE_CORRUPTION_REPAIRED` | 11,280 |
| `CORRUPTION_FOUND_WHILE_ACTIVE` | 10,468 |
| `QUORUM_FORCED` | 27,450 |
| `CHECKPOINT_LOADED_AT_START` | 615,231 |
| `CHECKPOINT_LOADED_WHILE_RUNNING` | 129,051 |
| `COMMAND_COMMITTED` | 54,055,887 |
| `RESULT_APPLIED` | 29,704,376 |
| `RESULT_PENDING` | 2,026,990 |
| `RESULT_DUPLICATE` | 21,528,667 |
| `RESULT_CONFLICT` | 2,420,184 |
| `RESULT_REJECTED` | 4,119,881 |
| `RESULT_DATE_CLOSED` | 13,901,106 |
| `RESULT_DISK_FULL` | 134,567 |
| `RESULT_UNKNOWN` | 5,662,792 |
| `MINORITY_REFUSED` | 23,052 |
| `READ_VERIFIED` | 10,902,932 |
| `HISTORY_VERIFIED` | 559,096 |
| `CUT_VERIFIED` | 1,108,858 |
| `CUT_FETCHED_AGAIN` | 3,195,089 |
| `CUT_EXPIRED` | 861,315 |
| `REQUEST_FAILED_VISIBLY` | 1,401,690 |
