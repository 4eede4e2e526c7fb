# Copies of pages exhausted the heap, also at a restart

**Found by** a model review of `../design/memory-budgets.md`, as a suspicion about fills in flight. A model reproduced it, and found a worse form.

**Symptom.** Real replicas with a heap of 1,500 MB, where fills stop at 1,050. Each figure is one run's heap after a collection.

| Run | Before the trigger | Without the fix | With it |
| --- | --- | --- | --- |
| 8.2 million rows; a burst of fills during a checkpoint, with writes of 300 ms | 964 MB | 1,384 MB, then `OutOfMemoryError` in `eod` | 1,077 MB, and `eod` completes |
| 3.3 million rows; 8 cuts with 60,000 fills after each; a restart | 609 MB | `OutOfMemoryError` during the replay | 860 MB, healthy |
| The same cuts and fills while a follower is paused | 600 MB | 1,322 MB and `memory_full` | 947 MB, healthy |

The restart succeeds without the fix if the cuts are left out.

**Cause.** While a snapshot is open, a fill of 40 bytes copies a page of 7 KiB, and the pool never frees a page. `memory_full` stops only admission.
The leader could have 8 MiB of unapplied commands, and each shard 65,536 queued changes. A replica that catches up was not limited at all: it
passes cuts faster than it renders them, and each can pin another copy of the table. The leader had needed none of those copies.

**Fix.** `GrowthThrottle` compares the pages that commands could take, less the free ones, with the heap's headroom.

- A leader admits more data only while its unapplied commands and queued changes fit in the allowance above the limit.
- Apply waits for a running render or checkpoint if the next entry does not fit. A replay stays an allowance below the limit, or it would end at `memory_full`.

Apply never waits for a deferred render, which needs a later entry's confirmation and would deadlock. The leader held the same snapshot for the same commands.

**Reads across accounts** pin snapshots too, which I first dismissed as short. Sixteen such readers beside fills took a follower from 571 to 1,354 MB, and left the cluster at
`memory_full` after 294,000 of 1.5 million fills. A second scan is now `overloaded` unless a copy of the table fits for each, and apply may wait for a scan. No scan starts during that
wait, so it ends. All fills then applied, at 1,044 MB at most, which is close to the limit. The readers got 606 answers instead of 3,101, in runs of different lengths.

**A paused follower** still counted as serving, used the allowance, and stayed at `memory_full`, as a model tester of the fixes showed. A follower that is more than 8 entries behind now
has the limit of a replay (`GrowthThrottleTest`). Near that limit, a burst can therefore make it lag until a checkpoint is written.

**Wrong guesses.** My first runs had 5 to 9.5 million rows. They reached `memory_full` at the first cuts, which kept the log short, and passed.

**Rejected.** Discarding the cuts of a replay: at the heap limit their rebuild is refused, and an end-of-day cut could stay unconfirmed.

**Test.** `FullHeapScenarioTest`, with an injected budget.

**Cost.** By calculation, a leader at the limit of this heap has about 4,000 fills in flight. A replay with little free heap waits for each cut. No cost applies
while the table is below a quarter of the allowance. Speed was not measured.

**Limits.** The reversal of a split counts as an ordinary booking.
A replica whose heap is too small for the state still exits, if a majority has larger ones.
