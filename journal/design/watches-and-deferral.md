# Rules that read rows, on voters that hold none

## Problem

An opening, a small corporate action and a fill near overflow need a row's value, which in a sharded cluster is on the shard servers.
Apply cannot wait for them, because every other client would wait too. So the voters replicate a few rows on demand (*watches*), and
skip the commands of a client that needs a missing one (*deferral*). The protocol was modelled before any code:
`model/watches-and-deferral.pml`. Writing the code changed it in four places, listed [below](#what-the-code-changed), and the model with it.
[Staged plans](staged-plans.md) came later, and replaced the limit of 100,000 rows.

## Guarantee

Results and rows equal those of an unsharded state machine that applies the commands in the order in which they get their results. That
order keeps each client's order. Each command is decided once, and its client receives that result. Once faults stop, every command gets
its result and every watch is released.

## Replicated state

All of it is in checkpoints.

| Field | Contents |
| --- | --- |
| Watches | ID, scope (keys, accounts or instruments), and `PENDING` or `LOADED`. **The ID is the position of its `WatchRows`**, so it is never reused |
| Buffer of each pending watch | The changes in its scope since that position, in order, removals included |
| Rows of each loaded watch | The rows in its scope. Overlapping watches each have their own |
| Marks | The deferred clients |

A key is *covered* if it is in the **scope** of a loaded watch. A covered key without a row is absent. Reading any other key throws
`MissingRowException`. Each change goes to the history and to every watch whose scope has its key: to the buffer of a pending one, and to
the rows of a loaded one, where it may create a row.

## Commands of the leader

| Command | Precondition; otherwise no effect | Effect |
| --- | --- | --- |
| `WatchRows(scope)` | | Adds a pending watch, and a marker to the feed |
| `RowValues(id, values)` | That watch exists and is **pending** | Gives it `values`. The last part applies its buffer in order, and makes it loaded |
| `ReleaseRows(id)` | That watch exists | Removes it with its rows |
| `ResumeClient(client)` | | Clears the mark |
| The first entry of a term | | Clears all marks, and releases all watches |
| `CommitAction` of a staged plan | | Releases each watch, pending or loaded, whose **scope could contain** a row of its instruments. That includes every account watch |

## Applying a client's command

1. If the client is marked, skip the command. It takes a position, but has no result, no effect and **no sequence record**. `ClientCatalog.beginEntry`
   records an entry's ranges before any command applies, so a mark takes back what lies beyond the client's last decided command.
2. Otherwise evaluate it, and buffer every effect, aliases and attempt records included, until its last read has succeeded.
3. On `MissingRowException`, discard those effects, mark the client, and treat the command as skipped.

A session leaves a fill out of the log if another client's equal fill is in flight ([copies](session-copies.md)). Such a frame now
logs a **dependency** `(client, original's client)` before its commands, even if it has no command left:

4. If the original's client is marked when the dependency applies, mark the frame's client too. The copy then has no result, and is logged later.
   Otherwise the copy takes its result from the original, as today.

## Rules of the leader

1. **Prefetch.** If it knows that a connection's next command reads a scope, it may add that scope to the command's *required scopes*.
2. **On a new mark** it stops admitting the client's commands, on every route, and proposes one `ResumeClient`, which so follows all that it
   has admitted. Once that has applied, it puts the skipped commands back at the head of their queue, unless a later attempt has arrived,
   and adds the missing scope, if any, to the first one's required scopes.
3. **Early results.** It sends a result that it derived without the log only after the client's earlier commands have theirs. If one of those is deferred, it derives that result again.
4. **Fence.** As today, it admits a new attempt only after the earlier ones have applied.
5. **Hold.** It admits a command only when each required scope has a watch **of that command's own** whose `RowValues` it has proposed. Only that connection waits.
6. **Required scopes accumulate** until the command has its result, its client has left, or the term ends. Then it releases the command's watches.
7. It proposes a new watch for any required scope that has none, as after `CommitAction`. It releases and replaces one that is unanswered after a timeout.
8. It proposes `RowValues` after equal answers from **two different servers that name that watch's ID**. A copy answers with its values at the marker, if its digest matches there. The answer carries that digest, and the leader compares it
   with its own: two copies can follow one faulty source, whose markers agree with its changes.
9. It leaves a copy out only if, **when the frame is admitted**, the original has a result, or is admitted and its client is not marked. Otherwise it
   parses the frame again with its copies. So no `ResumeClient` lies between a skipped original and the dependency.
10. A new leader admits nothing until its first entry has applied, and proposes no `ResumeClient` for earlier terms.

The client is unchanged, and sees only a delay. Without faults, a command is deferred for missing rows at most once per scope that it reads.

## What the code changed

| Model | Problem | Now |
| --- | --- | --- |
| A deferral fails the client's attempt, and the client resends | The model had one command per frame. A real frame fails as a whole, so the fills before the deferred command would come back as `duplicate` without any fault, and a first `load` would report repeats. The client would also back off for up to 64 ms, and leave a forwarding follower | The leader admits the skipped commands again. It keeps the decided prefix of the batch and parses the rest, as it already did to restore copies. HTTP requests and 0.3.0 clients need nothing |
| One table of resident rows | Two of the model's counterexamples, `RELEASE_EVICTS_SHARED_ROWS` and `VALUES_ARE_ADDED`, came from sharing it | Each watch has its own persistent map, which a checkpoint copies in constant time. Both variants can no longer be stated |
| A command waits until its watch is loaded | The log already orders `RowValues` before it | It waits until `RowValues` is proposed, which saves one commit |
| A slice checkpoint's report lists the large keys and renews the allowance | A report is one history record of 4,000 bytes, and a quantity with 18 decimals is large from 4.6 units on. Also, 512 fills of 2^52 would force a checkpoint of every slice | A watch of one slice's large rows renews it |

The timeout was a fixed 10 s at first. A simulation showed the cost: a server that restarts never answers an earlier marker, so a client's backlog
applied 7 s after all copies were back. It is now 0.5 s. That alone would starve a command whose copies lag by more, so a report on a replaced watch
raises it to twice that watch's age, up to 30 s, and quick answers halve it.

Smaller decisions:

- **A missing row reads as absent until the commit.** Throwing at the first one would defer a group of 1,024 late fills 1,024 times. The reader notes the key,
  and the command is abandoned with all noted keys just before its commit or its rejection.
- **A dependency is no command.** It is 25 bytes among the entry's sequence ranges, so it takes no position and no history record. Only an entry of the leader
  resumes a client, so all dependencies of an entry can be decided when a mark is set.
- **Reports travel as commands** that the leader consumes at admission. That reuses leader discovery, forwarding and the check of the sender's ID.
- **Copies do not wait for a held original.** A held connection withdraws its fills from the copy table. Otherwise one opening would stop every redundant gateway while two copies are down.
- **A change that cannot be charged and whose row is not resident makes its key large.** That is always safe, and covers a replay, which has no watches.
- **An instrument's opening date includes its splits.** It is then the boundary date that the fast path already tests, and a batch of openings raises it with two loads per row.

## What the first design got wrong

| First design | Counterexample | `BUG_` variant |
| --- | --- | --- |
| Another client's unlogged copy of a skipped fill is `unknown` | A sends a read and fill X. B sends X, which is left out, and a read of X's row. A is deferred. B gets `unknown` where an unsharded cluster says `duplicate`, and its read does not see X. This needs no fault, only two gateways that carry the same fills | `COPY_IS_UNKNOWN` |
| The dependency alone, which was the first repair | A is already marked and its `ResumeClient` proposed when B's frame is admitted. X is skipped, the mark is cleared, and the dependency passes: `duplicate` for a fill that is not booked. Hence rule 9 | `ORIGINAL_OF_FAILED_ATTEMPT` |
| `RowValues` applies "unless that watch was released" | A second `RowValues` for a loaded watch has no buffer any more, and restores the marker's value | `REPEATED_VALUES` |
| `ReleaseRows` "evicts" | Two watches share a row. After one is released, the other covers a key without a row, and an existing row reads as absent | None any more |
| A commit releases "watches with rows of its instruments" | A watch has no such row, and the action creates one, as a delivery does. It still reads as absent | `BULK_RELEASES_BY_ROWS` |
| The leader holds an attempt "until the rows are resident" | They are resident through another client's watch, which is released just before the command applies. No result is wrong, but nothing bounds the deferrals | `HOLD_ON_ANY_WATCH` |

Two other repairs of the first row were considered and not modelled. Logging every copy, or holding its frame until the original has
applied, each costs what [removing copies](session-copies.md) gained. A dependency costs one client ID per frame and original's client.
It may defer B needlessly, if A is deferred after X, which costs B one resend.

## The other weakened rules

| `BUG_` variant | Counterexample |
| --- | --- |
| `LATER_COMMANDS_APPLY` | A fill overtakes its client's deferred read |
| `SKIPPED_SEQUENCE_IS_RECORDED` | The resend counts as decided, has no result, and is lost |
| `EFFECT_BEFORE_READ` | A command removes one row and is deferred at the second |
| `ADMITS_WHILE_DEFERRED` | A later frame of the attempt is admitted behind `ResumeClient`, and overtakes |
| `REQUEUES_SUPERSEDED_ATTEMPT` | A lost connection's skipped commands continue the new attempt, which then omits earlier results |
| `NO_ATTEMPT_FENCE` | A new attempt is admitted while the old one is deferred. Its first command is skipped, and its second follows `ResumeClient` |
| `EARLY_RESULT_SURVIVES` | A copy is answered before its client's deferred command is decided |
| `MARKS_SURVIVE_TERM` | `ResumeClient` is lost in an election, and the client is skipped for ever |
| `WATCHES_SURVIVE_TERM` | The new leader never releases them |
| `NO_HOLD` | The resend is deferred again and again |
| `ONLY_LAST_MISSING_KEY` | A command that reads two rows alternates between them |
| `NO_REPLACEMENT` | An answer is lost, and the client waits for ever |
| `NO_BUFFER`, `BUFFER_OMITS_REMOVAL` | A change between the marker and `RowValues` is lost |
| `NEW_ROW_IS_NOT_RESIDENT` | A fill creates a row in a loaded scope, which still reads as absent |
| `ANSWER_OF_ANY_WATCH` | A late answer for a replaced watch loads its successor, without the changes between the two markers |
| `ONE_ANSWER`, `ANSWERS_COUNT_TWICE` | One copy's wrong value, which its digest does not cover, is loaded |

## Searches

There are two clients and two rows; the first row is initially absent or present. A program has one digit per command: 1 is a fill, 2 reads and
removes a row, 3 reads two rows, 4 is a fill that both clients send, and 9 is any of these. A fault is an election that keeps any prefix of
the unapplied entries, a lost connection, an early release, a lost, late or repeated answer, or a staged commit. The leader admits a command
while fewer than three entries are unapplied. No search of the final rules found a violation.

| Programs | Faults | Other | States | Set |
| --- | --- | --- | --- | --- |
| 31, 12 | 1 | | 946,832 | Standard |
| 24, 42 | 1 | | 219,686 | Standard |
| 3, 212 | 0 | | 24,281 | Standard |
| 31, 12 | 0 | A wrong copy | 73,965 | Standard |
| 31, 12 | 1 | A wrong copy | 3,351,256, hashed | `--large` |
| 24, 42 | 2 | | 3,474,742, hashed | `--large` |
| 99, 99 | 0 | | 5,192,611, hashed | `--large` |
| 241, 432 | 1 | Four entries | 4,370,833, hashed | `--large` |
| 31, 12 | 2 | | 25,263,188, hashed | `--large` |
| 99, 9 | 1 | | 26,340,398, hashed | `--large` |

`--large` stores hashes. For the first form of the model, that reached 0.1% to 5% fewer states than exhaustive runs, and a search of the first two
rows for cycles (`-DNP`, `pan -l`) found none. Those two checks were not repeated.

The first bound on deferrals was wrong, not the protocol: a new leader learns a command's scopes again, so the bound holds per term.

## Not modelled

- The overflow allowance, large keys, opening dates and the planning of staged actions. A read that depends on them appears as one that the leader did not foresee.
- Raft, checkpoints, the feed and forwarding. Shard servers apply changes at once, and each watch has one key.
- The ID index and the client catalog. One table of results stands for both, a retry is decided at apply instead of at admission, and a copy has a sequence record instead of a gap.
- Rejected originals of copies, cancels and corrections, and a third client.

These cases need rules that the model does not check:

| Case | Rule |
| --- | --- |
| Submissions without a client ID | They share one mark. It lasts one commit, and only the connection that needs rows waits longer |
| An evicted client record | Marks are a set of their own, which only `ResumeClient` and a new term clear |
| A leader that loses its memory within its term, as in a reload | It resumes every marked client and releases every watch that it does not own |
| The limit on resident rows | Two commands could each hold part of it and wait for the rest, so one that has a watch may exceed it. Prefetches get half |
| A scope too large for one `RowValues` | The watch stays pending until the last part. Above 100,000 rows it is marked as oversized, and the rule rejects |
| A pending watch of a busy scope | Consecutive additions to a key merge, so the buffer grows with the keys only |
| A client that has left | The leader cannot tell, so a hold ends after 60 s |

## Checks of the code

`ShardedDifferentialTest` passed 480 seeds of every command type and 320 of extreme amounts, of 400 draws each, with 1 to 8 or 256 slices and allowances from 1 to 2^62.
Its only difference was no bug: an unsharded checkpoint raises closed last dates to the last closed day, which no rule distinguishes.

Seven of the model's variants were planted in the Java code:

| Variant | Failing seeds of 24 | Also found by |
| --- | --- | --- |
| `LATER_COMMANDS_APPLY` | 21 | Two scenarios |
| `ADMITS_WHILE_DEFERRED` | 22 | One scenario |
| `NO_BUFFER` | 23 | The differential test, one scenario |
| `NEW_ROW_IS_NOT_RESIDENT` | 24 | The differential test, three scenarios |
| `COPY_IS_UNKNOWN` | 1 | One scenario |
| `SKIPPED_SEQUENCE_IS_RECORDED` | 0 | One scenario |
| `ORIGINAL_OF_FAILED_ATTEMPT` | 0 | One scenario |

Two of those seeds failed without a variant too, from an unrelated slow cut, so the first four counts may be two too high. The last three variants need a copy that
is left out while its original is undecided. A first scenario with 150 random rounds missed all three. The two that replaced it block commits to force each order.

## Costs

Unsharded fills, before and after, on a quiet 32-core machine. `ApplyBenchmark` applied a fill in 68, 150, 93 and 73 ns before, and in 70, 97, 72 and 68 ns after. At 1 million fills/s
for 8 s, the p99 was 26.0, 5.6 and 15.4 ms before, and 3.1, 8.4 and 14.0 ms after. Both differences are within the noise.

`benchmarks/watches` ran once per topology on a machine with five times more runnable threads than cores, so only the ratios say something:

| Phase | Unsharded | 3 shard servers |
| --- | --- | --- |
| Openings | 71,000/s | 15,000/s |
| One opening at a time | 5.4 ms | 12.8 ms |
| Account updates | 99,000/s | 33,000/s |
| Fills above 2^52 | 45,000/s | 25,000/s |
| Their cancels | 2,900/s | 1,160/s; 117/s before the leader predicted them from the original's record |
| Splits of 100 rows | 292/s | 109/s |
| A split of 100,000 rows; longest wait of other fills | 0.09 to 0.17 s; 77 to 161 ms | 0.49 to 0.64 s; 407 to 417 ms |

The last row is the weak point. A sharded commit adds each delta on the sequencer, to the digests, the allowance and the watch's persistent map, while an unsharded one hands a
batch to the row threads. The first design's limit of 10,000 rows would cut that wait tenfold, but refuse more instruments until staged plans exist.
