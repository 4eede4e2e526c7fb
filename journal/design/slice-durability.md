# When slice checkpoints may replace the history

## Problem

In a sharded cluster the voters hold no rows. Once history is deleted, the slice checkpoints on the shard servers are the only copy of
the old rows, and the voters know of those files only through reports, which can be late or outlive a disk. The rules were therefore
modelled before any code: `model/slice-durability.pml`. [slice-checkpoints.md](slice-checkpoints.md) and [slice-repair.md](slice-repair.md) describe the implementation.

## Guarantee

A copy is *faulty* from the moment that its disk is lost, old, cloned or corrupt. It stops being so when its current incarnation has
logged a held position at or above the stable position, or when `RemoveCopy` has removed it.

**Assumed:** the voters keep their own failure model, and the faulty copies of a slice are at most two, or all in one failure domain. Any
number of servers may restart or lose power with intact disks.

**Then, at all times:**

1. The rows can be rebuilt from a confirmed file and the hot history.
2. Each retained checkpoint has a confirmed file, or is above the stable position and can be rebuilt from the hot history.
3. The checkpoint at which the history starts has a confirmed file. So every later cut can be rebuilt while the voters have their cold history.
4. The stable position never decreases.
5. `RemoveCopy` counts no disk that was lost before the slice's last `AssignCopy`.

## Replicated state

| Scope | Field | Meaning |
| --- | --- | --- |
| Cluster | `stablePosition` | 0 or a checkpoint's position. History above it is hot |
| Cluster | `historyStart` | 0 or a checkpoint's position. History up to it is deleted |
| Checkpoint | Position, digests, `isRetained` | Kept while it is retained or at or above `stablePosition` |
| Checkpoint and slice | Confirmed hash, or one reported hash per server ID | |
| Server | Failure domain, incarnation | |
| Slice | Copies, `assignmentPosition` | The position of its last `AssignCopy`. There may be more than three copies: two lost ones take five |
| Copy | `heldPosition` | Initially 0 |

A *quorum at P* is three copies of the slice, in at least two failure domains, each with `heldPosition >= P`.

## Commands

A command whose precondition fails changes nothing.

| Command | Precondition | Effect |
| --- | --- | --- |
| `CheckpointSlices(isRetained)` | | Adds a checkpoint. **Nothing makes it retained later**, so an end-of-day cut or a backup is itself the marker |
| `RegisterShard(server, incarnation)` | | Sets the incarnation, and the server's held positions to 0 |
| `AssignCopy(server, slice)` | It has no such copy | Adds the copy, sets `assignmentPosition`, and sets the held positions of **all copies of the slice** to 0 |
| `FileReport(server, incarnation, checkpoint, slice, hash, summary)` | Current incarnation; assigned; the marker's digest | Records the hash under the server's ID. Equal hashes under two IDs confirm the file |
| `HeldReport(server, incarnation, slice, assignmentPosition, P)` | Current incarnation; assigned; **the slice's `assignmentPosition`**; P and all retained checkpoints below it are confirmed for the slice | `heldPosition = max(heldPosition, P)`. Then `stablePosition` rises to the highest position with a quorum in every slice, if that is higher |
| `RemoveCopy(server, slice)` | The other copies have a quorum at `stablePosition` | Removes the copy |
| Deletion of history up to P, also by `--omit-missing-history` | P is a retained checkpoint, and `P <= stablePosition` | `historyStart = P` |
| Release of a retained checkpoint P | **`P != historyStart`** | Clears `isRetained`. A release that this refuses, as of the previous backup's checkpoint, takes effect when `historyStart` has moved on |

## Rules of a shard server

1. It reports nothing before its `RegisterShard` has a result. It then reads the map and the checkpoints at that position or later.
2. **It acts on no map change at or before its registration.** Replaying the feed passes old `RemoveCopy` records. It deletes a slice's
   files only for a later one, and finishes that before it reports under a new assignment.
3. It sends a `FileReport` only for a file that it computed, from the feed or from a confirmed file and the history. It downloads only
   confirmed files.
4. It *holds* P if it has the file of P and of every retained checkpoint below P, **each confirmed**, equal to the confirmed hash, and synced
   with its directory. It rebuilds and reports a retained checkpoint that is still unconfirmed; otherwise the stable position stalls.
5. It repeats its `HeldReport` after each registration and each `AssignCopy` of the slice.
6. It deletes a file only if that is not retained and **below the position that it holds**. Keeping a second newest file is optional.
7. If a file that it has reported as held turns out to be corrupt or missing, it registers a new incarnation. A held position falls in no other way.

## What the first design got wrong

| First design | Counterexample | `BUG_` variant |
| --- | --- | --- |
| Rows survive while "one copy has an intact, current disk" | A, B and C report checkpoint 1 and lose their disks, while a new copy D is current at the stable position 0. Their reports make 1 stable. D has no file, and the history that it needs is no longer hot. The log cannot know of a loss, so the assumption must count faulty copies | `ANY_CURRENT_COPY_SUFFICES` |
| Only the latest backup's checkpoint is retained | History is deleted up to a backup's checkpoint. The next backup releases it and the copies delete it. No cut between the two can be rebuilt. This needs no fault | `RELEASE_HISTORY_START` |
| Reports name only the incarnation | C's report is delayed. C is removed, deletes its files and is assigned again in the same process. The report counts a copy that does not exist, and two lost disks lose the slice | `REPORT_OF_ANY_ASSIGNMENT` |
| `RemoveCopy` counts "reports after the last `AssignCopy`" | Right in intent, but a report that is *logged* after it may come from a disk lost before it. Without the rule, a live copy is removed in favour of a dead one (guarantee 5 only). Clearing the held positions and naming `assignmentPosition` covers this row and the previous one, with no further flag | `ASSIGNMENT_KEEPS_HELD` |
| A copy keeps its two newest confirmed files | Retained checkpoint 2 is unconfirmed, later ones are confirmed, and the stable position stays at 1. The copies delete file 1. If 2 must be computed again, that takes cold history | `PRUNE_HELD_FILE` |
| Unspecified: unconfirmed retained files | The copies skip unconfirmed retained checkpoint 1 and hold 2. Checkpoint 1 becomes stable without a file | `HELD_SKIPS_UNCONFIRMED_FILE` |
| Unspecified: when retention is decided | A copy holds 2 without 1. Then 1 becomes retained, and that report vouches for a file that the copy lacks | `RETAIN_AFTER_MARKER` |
| Unspecified: replayed map changes | A server that was removed and assigned again replays its removal, and deletes files that it has reported | `REPLAYED_REMOVAL_DELETES` |
| Unspecified: reports of downloads | A peer downloads an unconfirmed wrong file and reports it, which confirms it | `REPORT_OF_DOWNLOADED_FILE` |

The counterexample of `PRUNE_HELD_FILE` keeps one newest file and has three checkpoints. The same with two files needs a fourth; that
search was stopped before it found it.

## The other weakened rules

| `BUG_` variant | Shortest counterexample |
| --- | --- |
| `TWO_HOLDERS` | Two copies make a position stable, and both lose their disks |
| `ONE_DOMAIN` | Three copies in one domain do, and the domain is lost |
| `STABLE_IS_RECOMPUTED` | A restart clears a held position, and the stable position falls |
| `REGISTRATION_KEEPS_HELD` | C reports 2, restarts on an old disk and is repaired to 1. Its 2 still counts when A and B fail |
| `REPORT_OF_ANY_INCARNATION` | The same through a late report, or one from the original of a cloned disk |
| `REMOVAL_COUNTS_ASSIGNED` | Two copies are lost. An empty one is assigned, and the last intact one is removed |
| `HELD_BEFORE_SYNC` | Two lost disks, and a power loss on the third server |
| `HELD_WITHOUT_RETAINED_FILES` | All copies hold 2, and none has retained checkpoint 1 |
| `HELD_WITHOUT_VERIFICATION` | A copy holds its own wrong file, and the two correct ones are lost |
| `SERVER_COUNTS_TWICE` | One server, repeating itself or cloned, confirms its wrong file |
| `DELETE_TO_ANY_CHECKPOINT` | The history starts at a checkpoint that no copy has to keep |
| `DELETE_TO_CONFIRMED` | The history starts at a file that only its two reporters had |

## Searches

Faults, restarts and map changes are unbounded in each. No search of the final rules found a violation.

| Servers | Largest domain | Checkpoints | Wrong files | States | Set |
| --- | --- | --- | --- | --- | --- |
| 3 | 1 | 2 | | 60,745 | Standard |
| 3 | 1 | 2 | Yes | 476,337 | Standard |
| 4 | 1 | 1 | | 16,294 | Standard |
| 4 | 3 | 1 | | 15,835 | Standard |
| 3 | 1 | 3 | | 2,695,609 | `--large` |
| 4 | 1 | 2 | | 1,360,335 | `--large` |
| 4 | 3 | 2 | | 1,302,640 | `--large` |
| 5 | 3 | 1 | | 118,448 | `--large` |
| 4 | 1 | 1 | Yes | 47,232 | `--large` |

The counts are those of exhaustive runs. `--large` stores hashes, and reaches up to 0.04% fewer states. To read a shortest counterexample, compile the verifier with `-DBFS` and replay it with `spin -t`.

## Not modelled

- **Progress.** Nothing shows that the stable position advances or that a repair ends. One silent copy stalls it until that copy is replaced.
- More than one slice. The others appear only as an arbitrary delay of the stable position.
- The voters: the log is one atomic state. So rollbacks, `shard rewind`, restores, learners and migration are left out.
- The archive. Three copies that rely on one archived object are one copy of it, so guarantees 2 and 3 then assume the archive. The file of the held position itself must be local.
- Two servers that compute the same wrong file, and the operator's replacement of a digest.
- The transport of reports. The model assumes that the checks of incarnation and `assignmentPosition` refuse exactly the stale ones, and shows what happens without each.
- A late `RegisterShard` of a dead process. By rule 1 it has no reports, so it only stops the running process, which must be started again.
- A change of a server's failure domain. `RegisterShard` should refuse one while the server has copies.
