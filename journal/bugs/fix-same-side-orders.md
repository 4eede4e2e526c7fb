# A second order's equal FIX fill counted as a duplicate

**Found by** a model tester of the FIX gateway, as a lead. Reproduced with a real gateway and replica: two purchases of 100 with one ExecID and
OrderIDs A and B gave a position of 100, and nothing unbooked.

**Cause.** [The cluster kept each fill's order](fix-side-code-orders.md), but compared it only for a new identity. Admission and apply
both answered a booked identity from its terms alone.

**Fix.** A booked identity with another order or CumQty is a `conflict`, which the gateway stores as unbooked. It is logged and recorded, because
the second order's cancel would otherwise pass as that of a replaced order, and remove the first order's fill.

**Not built.** OrderID in the default ID would change released IDs. Comparing any two order hashes would refuse every copy from a second session that
states only ClOrdID, so the hash's sign now tells the tag.

**Tests.** `ReportBookerTest.equalFillOfAnotherExecutionUnderTheSameSideIsUnbooked`,
`AliasRulesTest.otherOrderUnderTheSameIdentityIsAConflictAndCancelsNothing`.

**Still open.** A fill that was loaded from a file, booked before version 3, or has no Side in its ID has no recorded order. Another order's equal
fill then cannot be told from a resend, and refusing both would refuse every resend (`equalFillOfAnotherOrderIsUnbookedUnderVersion2`).

**Cost.** One more history lookup per resent report; not measured. Copies whose OrderID or CumQty differs need `RuthvenIgnoredTags`.

## Tools of 0.2.0 could not read the history after such a refusal

Found by the model that wrote this fix. The history held the new reason `ambiguous_alias`, and both releases have protocol version 2. After one refusal,
`fills export --all-commands` of 0.2.0 failed with "unknown reason 56"; its `eod`, the first guess, was unaffected. The history now has
`contents_differ`, and only the submitter gets the new reason (`AliasRulesTest.historyHasOnlyReasonsOfVersion2`).

## A lead that did not hold: SIGTERM during a resend

A mock venue sent SIGTERM to a real gateway during 20 consecutive resends. It stalled, finished the resend before its Logout, interleaved the two, never
answered the Logout, or closed the socket; each twice with and twice without new reports meanwhile. After a last start the position had all 336,837 fills
once, and nothing was unbooked. The stored inbound number never passes a missing report, and reports that a stop books early have a gap.
