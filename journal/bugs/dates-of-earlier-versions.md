# Wrong positions by trade date survived the upgrade

**Found by** the model that wrote the trade-date rules. Under version 2, a fill was corrected to 70, moved to another account the next day, and
then cancelled under its own date. That date's positions kept 70 in one account and a short position in the other, also under version 3.

**Cause.** `trade-date-positions.md`. The new rules apply only to new amendments, and logged results must not change.

| Option | Result |
| --- | --- |
| Refuse the date's extract | No remedy exists, so `eod` would stop for good |
| Recompute the chains in `TradeDateView` | Would reach closed dates, but needs the rules of three versions in the client, and the view would no longer be the sum of the archived changes. Not built |
| Record the differences at the activation | Chosen. Every reader already sums continuations, and earlier cuts keep their bytes |

**Fix.** A worker scans where a source's dates interleave (`UnorderedChains`). `TradeDateRepair` compares each such chain's recorded changes with
its timeline, and records the difference under each date. A source that sends its dates in order costs at most a scan of a million positions.

**What the tests found in my drafts.**

- Scanning only the interleaved positions missed an amendment that is dated before the amendment it names. Small books now have all later dates scanned.
- Repairing a cancelled fill of a mistyped future date extended that date to the activation, so every split of its instrument was `split_too_late`.
  Such a repair is skipped.
- `RecordedSteps` did not know the pending amendments that version 1 had netted into another booking, so a backdated amendment after the upgrade could
  leave a date wrong. It now includes them.

A model tester of the fix found that 1 or 2 of 3,000 random chains were still wrong after a further amendment. A correction with equal contents changes no row,
so it was forgotten. The repair now stores the timeline even without a difference, and `RecordedSteps` includes such a winner.

**Tests.** `ArrivalOrderTest.upgradeRepairsTheDatesThatAnEarlierVersionRecorded` upgrades at a random point of a random order and compares each date with
the naive model; 32,000 seeds passed for each version. Also `TradeDateRepairTest`, and the simulator's model.

**Cost.** Commands wait once for up to two scans of 10 million positions, and the sequencer looks up each affected fill.

## Fills that a split or expiry had used

The first fix skipped them, on the guess that the action was itself recorded from the wrong dates. It was not: those versions used live amounts, which no
order of amendments changes. The repair now moves such a fill's changes without converting them again.
Tests: `upgradeRepairsAFillThatASplitHasConverted`, `repairBeforeAnActionGivesThePositionsOfVersion3`. No cost.

## Not fixed

**A closed date** (`upgradeRepairsAClosedDate`). No rule can repair it. A replica may have deleted that date's history, so replicas would compute different
changes, and `CloseDates` has certified the archive as complete, which a new change would make false. The wrong extract is a file of the earlier release.
The errors of a chain sum to zero, so live rows and the dates from its last amendment on are right.

**An action that changed a later-dated booking** under its own date, in any order of amendments (`upgradeRepairsAnActionThatChangedALaterDatedBooking`).
Reversing the action and booking it again repairs an open date (`bookingAnActionAgainRepairsItsDate`).
An automatic repair was designed and not built. The reversal of an expiry reads only that expiry's position, so it would miss the moved changes, and
each action would need its own scan at the activation, which is thousands on an expiration day.

**That reversal can be rejected for version 1**, as a model tester showed (`StateKnownIssuesTest.splitOfVersion1IsReversible`): after a later action of the
instrument, even a reversed one, because that version kept only the latest position and may hide others, or if the action changed a row with a later opening.
Adjustments remain the remedy. No fix was attempted.
