# Checking copies, learners and progress

The [previous check](fault-checks-0.2.0.md) preceded learners and the rewrite in which session threads answer copies. Its
workload repeated one operation in 499. The copy table becomes active only at two copies within 32 positions, so that
workload would have passed while hardly using the new path.

## Design

| Question | Choice | Reason |
| --- | --- | --- |
| How many copies? | One in 7 for 250,000 operations, then one in 499 for 150,000 | The table also has to start and stop under load |
| Send a conflicting copy only after the acknowledgement? | No, also at once | Either may win, so the model takes the contents that were acknowledged |
| Copies of rejected fills | An undefined instrument, and an account that the copy's client defines just before it | The second copy must not inherit the rejection |
| Order per gateway, or per client? | Per client, including its copies | A copy leaves its frame, so the client's next fill could overtake the original |
| Delete history during the faults? | Only the previous date's. Half of the rest follows the load | My first version tried more, and was refused: deletion never passes the first booking of an open date |
| What counts as progress? | Every gateway, stream and live book advances while the fault lasts | One applied operation used to suffice, which hides a stuck client |

## Planted defects

| Defect | Planted in | Reported as |
| --- | --- | --- |
| A voter that a learner has just contacted needs one vote less | A temporary build, with the two other voters killed | `MINORITY_ACKNOWLEDGED` |
| The copy table compares identities but not contents | A temporary build | `WRONG_RESULT`, at operation 1,999 |
| A gap, a repeat, another operation's change, a change beyond the log | A recorded stream, in `HistoryCheckerTest` | `WRONG_CHANGES` |

## Runs

Six 8-core virtual machines with mutual TLS: three voters, two learners and the recorder. Copies and replays add about 14% to
the offered rate. Each run includes streams, a live book, HTTP, `eod`, past cuts, deletion of history, backups and a restore.

| Schedule | Faults |
| --- | --- |
| Leader | The leader is killed, terminated, paused, silent, partitioned in four ways, on 10 Mbit/s and stopped 90% of the time. Clocks step by +30 and -3 days |
| Disks | Power loss of the leader, of all voters and of the learners, which drops unsynced writes. 20 disk operations/s. Old and empty disks |
| Majority | Both followers are killed, and later paused. All are killed. Old and empty disks, and most leader faults |
| Five | Five voters and no learner. Two at a time are killed, paused, silent or 5 days ahead, beside leader faults |
| Mixed | Most leader faults, old and empty disks, both followers paused, and a power loss of all voters |

| Round | Schedule, seed | Commit | Offered rate | Operations | Violations |
| --- | --- | --- | --- | --- | --- |
| 1 | Leader, 13000 | 810732af | 250k/s, saturated | 35.4M | 0 |
| 1 | Leader, 13001 | ad9fd73f | 250k/s | 54.6M | 0 |
| 1 | Disks, 13002 | 896a66d5 | 250k/s | 53.2M | 0 |
| 1 | Majority, 13003 | 47b61737 | 50k/s | 15.3M | `OUT_OF_ORDER`; see below |
| 1 | Five, 13004 | 1fa30218 | 250k/s | 43.2M | `OUT_OF_ORDER`; see below |
| 1 | Followers paused and killed, 13005 | 020de596 | 250k/s, saturated | 14.7M | 0 |
| 1 | All 17 local faults on one machine, 13200 | 020de596 | 30k/s | 17.9M | 0. An earlier attempt exhausted the 6 GB heap that I gave the recorder |
| 2 | Leader, 14001 | 2194f228 | 250k/s | 54.5M | 0 |
| 2 | Disks, 14002 | 2194f228 | 250k/s | 55.0M | 0 |
| 2 | Majority, 14003 | 2194f228 | 50k/s | 15.3M | 0 |
| 2 | Five, 14004 | 2194f228 | 250k/s | 43.4M | 0 |
| 2 | Mixed, 15000 | 5d12948e | 250k/s | 59.5M | 0 |
| 2 | Mixed, 15001 | **dc69ae93** | 250k/s | 58.2M | `WRONG_RESULT`; see below |

On separate machines the checker does not know the fault, and its bound on a gap is one minute. The gaps below are therefore
not violations.

## The order rule was too strict

It assumed that a client's `duplicate` precedes all its later commands, and it also failed once in `PromisesTest`. Each time, the
operation IDs showed that the reported commands directly follow one that can be refused: a fill sent before its account exists,
or a reversal. If that rejection is lost and another client's copy applies later, the retry is a true duplicate of the later
position. `CopyScenarioTest` now has exactly this sequence.

Those runs kept no history, so I ran the strict rule again through 30 local faults and printed every example. All 16 followed a
duplicate of such a fill. The rule now ignores the position of a duplicate of a refusable operation. A retry that is itself
applied late is still a violation. The exception also covers the copy that follows the account's definition, which is slightly
more than necessary.

## The last run did not pass as it was run

Nine seconds after the cluster had recovered from the power loss, 14 results were `unknown` with the reason `out_of_order`, which
the checker did not allow. The five printed examples are one client's fills of the undefined instrument, which can only be
rejected. The gateway guide documents this answer for a retry whose rejection is no longer known. My guess is that the backlog's
copies exceeded the 65,536 ranges of `ClientCatalog`; I did not confirm it. No other kind of violation was reported, so every cut,
read and stream was right, but the limit of five examples could hide another `WRONG_RESULT`. The checker now accepts this answer
for refusable operations only. I did not repeat the run.

## Acknowledgement gaps

The longest time between two acknowledgements to any of 30 gateways, in seconds, from a fault until the next. Each is one sample
on shared virtual machines, and includes the recorder's backlog and garbage collections of about 0.15 s.

| Fault | 13001 | 14001 | 15000 | 15001 | 13003, 50k/s | 14003, 50k/s |
| --- | --- | --- | --- | --- | --- | --- |
| The leader's clock is 30 days ahead | 0.02 | 0.13 | 0.09 | 0.18 | | |
| The leader is killed | 0.15 | 0.30 | | | 0.06 | 0.06 |
| The clients cannot reach the leader | 0.16 | 0.20 | 0.23 | 0.33 | 0.15 | 0.16 |
| The leader is paused | 0.22 | 0.20 | 1.10 | 0.44 | 0.49 | 1.01 |
| The leader reaches only learners and clients | 1.29 | 0.19 | 1.08 | 0.21 | 0.17 | 0.18 |
| The leader receives nothing from the voters | 0.54 | 0.22 | 1.08 | 0.23 | 0.25 | 0.43 |
| The leader drops all packets | 0.77 | 1.30 | | | | |
| The leader runs 10% of the time | 0.50 | 0.56 | 2.06 | 0.48 | 0.42 | 0.38 |
| The leader has 10 Mbit/s | 0.23 | 2.16 | 2.40 | 0.33 | 0.36 | 0.26 |
| Both followers are paused for 7 s | | | 7.5 | 7.1 | 7.3 | 7.6 |

| Fault | 13002 | 14002 | 15000 | 15001 |
| --- | --- | --- | --- | --- |
| The leader loses power | 0.20 | 2.6 | | |
| The leader has 20 disk operations/s for 8 s | 0.25 | 10.2 | | |
| All voters lose power for 2 s | 8.0 | 8.1 | 10.4 | 6.7 |

## Findings, all matters of availability

- **CPU contention delayed failovers.** In runs 14004 and 15000, 8-core voters considered their CPUs contended under this load,
  and waited 1 s for a silent leader. Commit dc69ae93 limits that rule to fewer than 4 cores, and the same
  faults then took 0.21 to 0.44 s.
- **Two degraded voters stopped a gateway for 10 s** (14002, open). The leader reported its slow disk after 3 s, but did not
  hand over to the healthy follower. The other follower was still lagging after a power loss 26 s earlier. The schedule killed the
  leader about 1 s after the disk recovered, which adds to the figure.
- **Reversals saturate the cluster** (open). With 500 a second, run 13000 reached 180k/s before any fault, and gaps grew to 12 s.
  Each reversal copied all catalogs on the sequencer, a quarter of the 86 samples of a short profile. I took that for the
  cause, but without the client catalog's copy (ec76afeb) run 13005 reached only 197k/s. Each reversal also starts a log entry and
  holds apply while a worker plans it. All other runs have 50 reversals a second, so that their gaps measure the faults.
- **A live book stands still while its cut waits** (13005, open). After both followers restarted, fills resumed at once, but no cut
  completed while they replayed. A book within `createCut` stayed at its position for over 17 s, while a stream of the same client was current.

## The forgotten rejections

The mixed run was repeated once with the corrected rule, at 041e96f with the same seed: 59.1 million operations and no violation. The
voters were down for 3.4 s instead of 2. No `out_of_order` occurred, so that run did not exercise the rule. An instrumented run with
failovers during a backlog gave 650 of them in 22.2 million operations, each from the range limit in `ClientCatalog.enforceLimit`.
The corrected rule does not verify that the limit was reached, so it would accept a rejection that was forgotten too early.
