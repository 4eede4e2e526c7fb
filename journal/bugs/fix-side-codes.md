# Another sell code doubled a FIX fill or stranded its cancel

Found by model testers of the FIX gateway.

The log has since taken over the lookups: [fix-side-code-orders.md](fix-side-code-orders.md).

## Symptom and cause

A fill's ID contains its Side code. A PossResend copy of a short sale with Side 2 was a new fill. A cancel with Side 2 that
preceded its short sale was logged for the wrong original, and every later attempt was a `conflict`.

## Fix

A copy, and any replayed fill, is looked up under each code of its direction. An amendment takes the candidate whose chain
reaches a fill; if its own ID is taken by the stranded attempt, it uses the fill's Side code in that ID too. This also repairs
cancels that release 0.2.0 stranded.

Rejected without a trial:

- One code per direction in the ID changes released IDs, and those of the files that operators load for a gap.
- Keeping an early amendment in the gateway loses the cluster's check of the original's date, and its atomic effect.

A repeated ExecID with another code and neither flag was at first left as a second fill. Now every fill is looked up under the
other codes. Counting a match as a duplicate lost a fill, as a model tester of that fix showed: one ExecID can cover a sale and a short sale of two orders.
A match without a flag is now unbooked, also in a replay (`unmarkedRepeatWithAnotherSellCodeIsUnbooked`). Two sessions can still both look up before either submits, which
`simultaneousRepeatWithAnotherSellCodeIsADuplicate` shows as an expected failure. Designs against that race, none built:

- A group of the fill and a correction that reserves the plain code's ID is atomic, but that correction competes with the venue's.
- Cancelling the second copy afterwards lets a later cancel of the venue reach the wrong copy.
- A file lock covers only one machine, and a paused gateway would stop the other.
- A command with further IDs that must be free would work. It needs a new command type in the state machine and the simulator's model.

## Tests

`copyWithAnotherSellCodeIsADuplicate`, `replayedFillIsNotBookedBesideItsCopy` and
`earlyAmendmentsReachAFillWithAnotherSellCode` in `ReportBookerTest`; `ReleasedStoreTest`.

## Cost

One lookup per purchase and three per sale. The first fix had two and four, for resends only: with `benchmarks/fix-gateway` reduced to 200,000 reports, one run of three
rounds each on a shared machine (load average 54), the two rounds after the warm-up booked 12,000 and 12,000 reports/s with
PossDupFlag, and 128,000 and 147,000 without it; release 0.2.0 booked 109,000 and 154,000 without it.
The stranded attempt stays in `ruthven pending list` until it is dismissed.

With lookups for every fill, one run of 100,000 reports (load average 40) booked 14,700 and 15,200 reports/s after the warm-up,
against 159,000 and 155,500 for release 0.2.0.
