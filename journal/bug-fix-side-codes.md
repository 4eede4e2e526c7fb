# Another sell code doubled a FIX fill or stranded its cancel

Found by model testers of the FIX gateway. Cases: `connectors/copy-with-other-sell-code`,
`connectors/early-cancel-of-short-sale-never-applies`.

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

A repeated ExecID with another code and neither flag is still a second fill: FIX declares it no copy, and looking up every live
fill would cost a factor of ten in throughput and still race with a second session. It has an expected-failure test.

## Tests

`copyWithAnotherSellCodeIsADuplicate`, `replayedFillIsADuplicateOfItsBookedCopy` and
`earlyAmendmentsReachAFillWithAnotherSellCode` in `ReportBookerTest`; `ReleasedStoreTest`.

## Cost

Two lookups per resent purchase and four per resent sale. With `benchmarks/fix-gateway` reduced to 200,000 reports, one run of three
rounds each on a shared machine (load average 54), the two rounds after the warm-up booked 12,000 and 12,000 reports/s with
PossDupFlag, and 128,000 and 147,000 without it; release 0.2.0 booked 109,000 and 154,000 without it.
The stranded attempt stays in `ruthven pending list` until it is dismissed.
