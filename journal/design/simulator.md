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

After the apply pipeline, voting before replay and counter IDs, `bin/simulate 2000000 100000` failed three seeds at 8316617.

| Seeds | Failure | Fix |
| --- | --- | --- |
| 2043760 | No progress. All three replicas had restarted. The leader had the only copy of the checkpoint at index 58, which was corrupt, and a log that started at 54. It therefore knew only 54 to be committed, so no follower wrote that checkpoint again. A commit needed the third replica, which waited for it | A leader that has neither state nor a commit after 1 s steps down. Storing the commit index at each compaction would also work, but changes the disk format |
| 2046669, 2057971 | Two reloads for one flipped bit. A history segment failed a read after it was sealed but before its checkpoint was listed, so the report was dropped and the reload used the same file | Such reports are kept for the next load |

I first suspected a lost wake-up in the new shard hand-off for the deadlock, because the follower stopped exactly at the index
that the others asked for. That index was only the end of a log segment. No check was changed. The same 100,000 seeds **all
passed at b47f8ca**, in 404 s on 28 threads.

| Counter, at b47f8ca | Count |
| --- | ---: |
| `KILL` | 160,798 |
| `POWER_LOSS` | 162,511 |
| `POWER_LOSS_OF_ALL` | 159,503 |
| `PAUSE` | 160,981 |
| `THREAD_STALL` | 161,214 |
| `BLOCKED_FSYNC` | 158,866 |
| `CLOCK_JUMP` | 158,324 |
| `MINORITY_PARTITION` | 146,469 |
| `ONE_WAY_PARTITION` | 160,962 |
| `RANDOM_PARTITION` | 160,453 |
| `CONNECTION_RESET` | 160,411 |
| `UNRELIABLE_FRAMES` | 158,356 |
| `IO_ERROR` | 161,549 |
| `IO_ERROR_ON_ALL` | 162,508 |
| `FULL_DISK` | 160,780 |
| `OLD_DISK` | 80,147 |
| `EMPTY_DISK` | 78,505 |
| `BIT_FLIP` | 79,707 |
| `BIT_FLIP_BEFORE_REPLAY` | 80,370 |
| `CLIENT_RESTART` | 160,327 |
| `LEADERSHIP_TRANSFER` | 158,875 |
| `FORCE_QUORUM` | 81,991 |
| `LEADER_ELECTED` | 599,519 |
| `LEADER_LOST_QUORUM` | 11,471 |
| `LEADER_RESIGNED_FOR_DISK` | 4,078 |
| `LEADERSHIP_TRANSFERRED` | 121,271 |
| `UNSYNCED_WRITE_TORN` | 182,856 |
| `HALTED_ON_IO_ERROR` | 312,873 |
| `HALTED_ON_CORRUPT_LOG` | 22,506 |
| `REJOINED_WITH_INTACT_DISK` | 564,478 |
| `REJOINED_WITH_OLD_DISK` | 53,647 |
| `REJOINED_WITH_EMPTY_DISK` | 52,719 |
| `LOG_CORRUPTION_REPAIRED` | 20,325 |
| `SEALED_FILE_CORRUPTION_REPAIRED` | 10,776 |
| `CORRUPTION_FOUND_WHILE_ACTIVE` | 10,148 |
| `QUORUM_FORCED` | 20,484 |
| `CHECKPOINT_LOADED_AT_START` | 733,158 |
| `CHECKPOINT_LOADED_WHILE_RUNNING` | 141,380 |
| `COMMAND_COMMITTED` | 72,172,475 |
| `RESULT_APPLIED` | 42,234,991 |
| `RESULT_PENDING` | 2,029,050 |
| `RESULT_DUPLICATE` | 29,818,130 |
| `RESULT_CONFLICT` | 2,390,536 |
| `RESULT_REJECTED` | 4,101,903 |
| `RESULT_DATE_CLOSED` | 17,867,405 |
| `RESULT_DISK_FULL` | 135,247 |
| `RESULT_UNKNOWN` | 7,467,356 |
| `MINORITY_REFUSED` | 22,299 |
| `READ_VERIFIED` | 10,909,530 |
| `HISTORY_VERIFIED` | 558,469 |
| `CUT_VERIFIED` | 1,103,523 |
| `CUT_FETCHED_AGAIN` | 3,186,471 |
| `CUT_EXPIRED` | 856,507 |
| `REQUEST_FAILED_VISIBLY` | 1,362,895 |

## A late report of repaired corruption

At b3c6f3d, seed 711130 marked an intact disk as damaged. A failed read of a corrupt history segment was reported 6 ms after the
repair had replaced that segment, so the replica downloaded it again. No answer was wrong. `FileCatalog` now verifies a file that
it has repaired before it accepts another report about it.
