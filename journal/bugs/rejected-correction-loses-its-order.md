# Reloading a rejected file left a cancelled fill in the position

**Found by** a model tester of the loader. A file had a fill of 100, a correction to 50 and a cancel of 50, for an undefined account. Loading it
again after the definition gave 50 with exit status 0. After two rejections with `original_date_required`, the cancel was `original_mismatch` for good.

**Cause.** A regression of `partial-cancel-matches-correction.md`: a cancel counted from its first attempt, but a correction from the one that applied.

**Fix**, under version 3. A correction's first rejection is recorded too, and the first positions of both are compared.

**Tests.** `PendingAmendmentTest.resentCorrectionCountsFromItsRejection` and `rejectedAmendmentsKeepTheOrderInWhichTheyWereFirstSent`.

**Cost.** One indexed history record per rejected correction.

**A gap in that fix**, found by a model tester of it. For a row with an undefined name, the loader and the HTTP API send a fill of quantity 0, whose
rejection was not recorded. Repairing the name in a partial cancel and reloading removed the whole fill. That rejection now counts too, at one indexed
record each. Test: `amendmentCountsFromTheRejectionOfItsPlaceholder`. A row that never reaches the log, such as an unbooked FIX report, still counts from its
first logged attempt.

**A regression of that fix**, found by the same tester. A partial cancel of a closed date leaves no record, but the next day's correction did, so rebooking
the file twice removed the fill. A rebooked amendment now precedes those of later dates. Not recording `original_date_closed` would instead forget a
cancel that precedes a pending correction. Test: `RebookedTradeTest.rebookedAmendmentPrecedesALaterDatedOneThatWasRejectedFirst`.

**Another gap**, a lead of a model tester of the FIX gateway. A rejection with `ambiguous_alias` preceded the transaction, and recorded no attempt. The partial
cancel's resend without its order then removed the corrected fill. It now counts like any rejection, at one indexed record. Test:
`AliasRulesTest.resentPartialCancelCountsFromItsAmbiguousAttempt`. A client's own retry was safe by reading, since `ClientCatalog` retains every rejection.

**Not fixed.** Another model tester showed that a rejected cancel also fixes the order of a different cancel with its identity, which is then
`original_mismatch` until it gets a new ID. I did not key the rejection by contents: reloading a file after repairing a typo in a partial cancel
sends the same commands, and would then remove the corrected fill silently. Expected failure:
`StateKnownIssuesTest.rejectedCancelDoesNotAffectAnotherWithItsIdentity`.
