# Reversals limited the fill rate, and apply read originals from disk

**Found by** the fault check, and reproduced by a model tester of stalls as `stalls/reversals-limit-fill-rate`. The reads on the sequencer
were found by reading the code.

**Cause.** Every reversal counted as a corporate action, of which the leader admits four per commit, and the fills of its connection waited
behind it. With 6 ms log writes that allowed about 300 reversals a second. The case checks only the mean fill rate, so it can pass
with the bug: it did once, while the reversals stayed at 122 to 471 a second. An earlier guess, the copy of the catalogs, was not the cause.

**Fix.** Admission reads the original in the background. If that is an ordinary booking, the reversal is one too. If it has not applied yet,
it may still be a split, so the reversal starts a log entry, under a limit of 256 of its own.

**The reads.** Apply blocked for the disk in four cases: for a reversal's original; beyond a chain's third revision; when later reads had
evicted a preloaded block from the cache of 256; and on a follower without a backlog, which preloaded nothing. The preloaded records now stay
with their batch until it applies, and every entry is preloaded.

**Tests.** `ReversalScenarioTest` (12 reversals replicated before a commit; 4 without the fix), `ChainPreloadTest` (no blocking read; 183
and 2 without it) and `EntryPreparerTest`. The case then gave 99,092 to 101,148 fills and 489 to 507 reversals in each second.

**Cost.** An unapplied amendment holds a copy of its chain's records, and a follower looks each amendment up twice. Not measured.

**What remains.** Apply still reads a block itself for a false positive of the index, 3.6 in a million lookups at a billion IDs, if later reads have evicted it.
[Logged retries](logged-retries-block-sequencer.md) are now preloaded.
