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

**Open.** A newest segment that is shortened but keeps its first batch still passes for a shorter log. The resume record could
prove that loss after a process restart; that changes a rejoin rule and was not tried.

**A bug in the fix.** The first form trusted a header's block count, and `LogRecoveryFuzzTest` made it throw with a negative one.
