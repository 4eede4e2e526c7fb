# A correction from before a split applied only if it preceded its fill

**Found by** a model tester of the promises. After a 2-for-1 split, a late fill of 100 and its correction to 70 gave 140 if the correction came
first, and otherwise 200 with `original_before_split_or_expiry`.

**Cause.** A fill attached its pending amendments without the check for a later split.

| Option | Result |
| --- | --- |
| Leave the correction pending | 200 in both orders, although 140 is right |
| Convert every amendment across a split | Changes the documented rejection. A sender that has replaced it by an adjustment and then resends its file books it twice |
| Convert the amendments of a fill that itself arrived after the split | Chosen. 140 in both orders |

**Fix**, for fills booked under version 3. The fills of version 2 keep the rejection, for the reason in the second row.

**Tests.** `TradeDateRulesTest.correctionOfAFillThatArrivesAfterASplitHasOneEffectInEveryOrder`, and the two after it for the rejections that remain.

**Cost.** None.
