# Rejections were forgotten

**Found by** a model tester of HTTP (`http-python/evicted-client-retry-applies`), and by the fault check. A rejected fill applied on its
retry, after a later fill of its client. After an outage, rejections became `unknown` with `out_of_order`.

**Cause.** The state retains the results of 4,096 clients in 65,536 ranges. An evicted client looked like a new one. Each run of
duplicates, which are not logged, took one of the ranges.

**Fix**, under version 3. An evicted client leaves a tombstone with its next number, so its retries are `out_of_order`. The tombstone of a client
with a rejected booking stays until that trade date closes. At the limit of ranges, each client's unlogged ranges are merged into one
first. That loses nothing: a logged command between them either has a retained result or is answered by its identity.

| Rejected | Why |
| --- | --- |
| A fixed number of tombstones | It only moves the limit |
| `unknown` for every retry of an unknown client | A new client's first command would fail in each failover, and HTTP does not mark retries |
| A Bloom filter of evicted clients | A false positive refuses a new client |

**Tests.** `ClientCatalogTest`.

**Cost.** About 12 checkpoint bytes per tombstone. Those of open dates have no limit but `memory_full`, like the IDs of fills.

**Not fixed.** A command that is not a booking is evaluated again if more than 65,536 further clients leave tombstones before its retry.
Nothing ever closes such a command, so an exact answer needs unbounded memory, which any reader could fill.

The copy of a fill in flight is still `out_of_order` if the original is rejected against expectation: by an overflow
of its row, which no stage before apply knows. The answer is true, and a resubmission gets the rejection. Two fixes were designed and dropped. An inherited
rejection is in no log, so a retry of that attempt could apply. Holding each copy until its original has applied adds a commit to the
latency of every redundant gateway. `CopyScenarioTest` shows it.

**An opening, split or retirement in flight** had the same effect, and is fixed. At admission, the leader knows whether a back-office booking was unapplied when a
batch was prepared. Such a batch now answers no copy: its copies become ordinary commands, as those of a refused batch already did, and the log decides them.
`copyOfAFillThatAConcurrentOpeningRejectsIsRejected` failed before. While back-office bookings are in flight, copies are parsed on the sequencer and logged; not measured.
