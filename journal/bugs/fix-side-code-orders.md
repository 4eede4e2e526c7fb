# FIX Side codes: a lookup in the gateway raced, and knew no orders

Found by a model tester of [the first fix](fix-side-codes.md) and by that fix's author.

## Symptoms and cause

- Another order's equal fill with the same ExecID was dropped if it arrived as a resend, because every missed report has PossDupFlag.
- Two sessions booked one ExecID under two codes at the same moment.
- The amendment of an unbooked repeat amended the other order's fill.

The gateway decided outside the log, and nothing recorded a booked fill's order.

## Designs

| Design | Outcome |
| --- | --- |
| One code for all sells | Not built. A file that is loaded for a gap has the released IDs, such as `E1:5`, and would be booked beside `E1:2`. It also merges two orders' fills |
| Orders in the gateway's store | Not built. Other sessions do not see them, and the race stays |
| A logged check with the order (`AliasCheck`, `AliasRules`) | Chosen. IDs and history entries are unchanged, so no reader needs a new type |

## Wrong guesses

Two model testers broke the first version, and found older faults beside it.

| Guess | What happened | Now |
| --- | --- | --- |
| The lookups can go | Under version 2 a copy was booked twice again | They remain until the cluster accepts a version 3 command |
| Equal ExecID and order mean a repeat | One order sold long and short under one ExecID | CumQty must not differ |
| Another OrderID alone is ordinary | A correction replaced the other order's fill, also from the pending list | Only a cancel with a quantity may have another order |
| An amendment's own ID needs no aliases | A partial cancel got a second ID, lost the position of its first attempt and matched the later correction | It inherits that position |
| Two own IDs per amendment suffice | Early amendments with alternating codes, and 17% of the quick cancels of two racing sessions, stayed conflicts | Any free code is used, but only if the stated ID is pending for the wrong code |
| The cluster's check of earlier dates suffices (I had noticed this one, and judged it too rare) | A next-day correction of a short sale waited for, and replaced, a later plain sale | The gateway looks under every code |

## Tests

`AliasRulesTest`, `DifferentialTest`, and in `ReportBookerTest` those from `resentFillOfAnotherOrderIsNotDropped` on. The gateway's
test cluster now runs the real state machine. The simulator does not generate the command.

`DifferentialTest` had the command type, but with one member and no progress hash. A second workload now has legs and repeats, and must reach six outcomes.
Generating the command in the simulator would change every seed's workload.

## Before version 3

Those versions record neither orders nor refusals, so the gateway now searches its own unbooked fills (`UnbookedRepeats`), and withholds an amendment that may
belong to one. It does so under version 3 too: a test showed that a repeat from before the upgrade misdirected a cancel after it.
The first attempt also withheld the cancel after a flagged copy without an order, which `ReleasedStoreTest` caught.
Test: `amendmentOfARepeatThatVersion2LeftUnbookedWaitsForIt`. The cost is a directory listing per batch with amendments.

Two cases remain, each with an expected-failure test.

- The amendment precedes its repeat, or the store does not have the repeat. The gateway and the cluster then see exactly what they see when a venue amends a short sale as a plain sale,
  which 0.2.0 books. Any rule treats both alike (`cancelThatPrecedesItsRepeatLeavesTheOtherOrderUnderVersion2`).
- The race (`simultaneousRepeatWithAnotherSellCodeIsNotBookedUnderVersion2`). Under version 2, one fill excludes another only through a common identity, and a lookup can always
  precede the other session's submission. Booking `E1:5` as `E1:2` would double it at a load or resend under its released ID. A second member that reserves a common ID
  must be a trade, which the history and its exports would show. Refusing every code but one would leave all short sales unbooked. None of these was built.

## Cost

A new command type and reason. A report with an order has a second history record and index entry. FIX fills with tag 54 in their ID
leave the sequencer's fast path, and a duplicate behind a new fill of its batch is logged. A flagged copy with another code is unbooked
if it states an order and the booking has none. A venue that changes OrderID needs `RuthvenIgnoredTags=37` for its corrections.

`benchmarks/fix-gateway`, adapted to 200,000 reports per gateway and to concurrent gateways, ran three times per commit, alternately, on 32 idle cores:

| Reports/s | Release 0.2.0 | With the logged check |
| --- | --- | --- |
| One gateway, median and range of nine warm rounds | 238,000 (168,000 to 311,000) | 69,000 (64,000 to 80,000) |
| The slowest of 30 gateways | 30,400, 53,800 and 50,900 | 5,900, 5,800 and 5,800 |

The lookups had allowed 15,000, on a busy machine. A tester's lead was their load with 30 gateways: under version 3 only a gateway's first batch has them,
and each run booked all 6.8 million reports without a logged retry.
