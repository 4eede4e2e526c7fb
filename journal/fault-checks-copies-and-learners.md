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

## First round

Six 8-core virtual machines with mutual TLS: three voters, two learners and the recorder. Copies and replays add about 14% to
the offered rate. Each run includes streams, a live book, HTTP, `eod`, past cuts, deletion of history, backups and a restore.

| Schedule | Faults |
| --- | --- |
| Leader | The leader is killed, terminated, paused, silent, partitioned in four ways, on 10 Mbit/s and stopped 90% of the time. Clocks step by +30 and -3 days |
| Disks | Power loss of the leader, of all voters and of the learners, which drops unsynced writes. 20 disk operations/s. Old and empty disks |
| Majority | Both followers are killed, and later paused. All are killed. Old and empty disks, and most leader faults |
| Five | Five voters and no learner. Two at a time are killed, paused, silent or 5 days ahead, beside leader faults |

| Schedule, seed | Commit | Offered rate | Operations | Violations |
| --- | --- | --- | --- | --- |
| Leader, 13000 | 810732af | 250k/s, saturated | 35.4M | 0 |
| Leader, 13001 | ad9fd73f | 250k/s | 54.6M | 0 |
| Disks, 13002 | 896a66d5 | 250k/s | 53.2M | 0 |
| Majority, 13003 | 47b61737 | 50k/s | 15.3M | `OUT_OF_ORDER`, an error of the checker |

**Reversals saturated the cluster.** The first workload had 500 reversals a second. The cluster reached 180k/s before any
fault, and gaps grew to 12 s. Each reversal copied all catalogs on the sequencer, a quarter of the 86 samples of a short profile.
The client catalog grows with the backlog, so the overload sustained itself. Commit ec76afeb removed that copy. The workload
now has 50 reversals a second, so that its gaps measure the faults.

**The order rule was too strict.** It assumed that a client's `duplicate` precedes all its later commands. In both majority
outages, the reported commands directly follow a fill that was sent before its account existed. Its rejection was evidently
lost, another client's copy applied 70 to 90 positions later, and the retry was a true duplicate of that copy. The rule now
ignores the position of such a duplicate, only for operations that can be refused. A retry that is itself applied late is
still a violation. The checker prints five examples and keeps no history, so that run could not be checked again.
