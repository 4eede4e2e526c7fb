# A loss at the end of the log was not damage

Model testers of consensus and of the operator's tools found it: `consensus/lost-newest-segment-not-damaged` and
`operator/offline-backup-ignores-unreadable-log`. `force-quorum` accepted a voter without its newest segment, and an offline
backup took read errors for the end of the log. Both lost acknowledged fills.

**Cause.** The only evidence of damage was a later valid batch, and unreadable blocks were read as zeros.

**Fix.** A read error where the next batch would be is corruption. The hard state names the newest used segment, after that
segment's first sync and before its acknowledgement. Test: `LogTailLossTest`.

**Rejected.** A gap in the sequence numbers is no evidence: each restart renames the spare after the tail.

**Cost.** One more sync per 32 MiB of log (not measured), and 8 bytes at the end of the hard state, which earlier releases ignore.
A bad sector in the first unused block also counts as damage.

**The remainder.** A newest segment that was shortened but kept its first batch still passed for a shorter log. The hard state now
also has that file's size (8 more bytes), and a spare that was not zero-filled is extended to its full size before its first batch.
A corrupt or zeroed last batch is indistinguishable from a torn write on the disk alone. The resume record proves that loss, so it now
stays as evidence until the voter has rejoined, and the voter refuses `force-quorum`
(`ResumptionTest.diskThatLacksAnAcknowledgedEntryIsNotForcedUntilItHasRejoined`). I did not set the damaged flag instead: a single
voter, or a majority, on deliberately restored snapshots could then never start.

**A bug in the fix.** The first form trusted a header's block count, and `LogRecoveryFuzzTest` made it throw with a negative one.
