# A long index merge paused apply until clients timed out

**Found by** a run of `bench --scenario full-day --replicas 1`, which stopped at 551 million IDs. The threshold of the pointer conversion was
then moved from 537 back to 134 million IDs, without a profile.

**Reproduction.** The index alone, with the production sizes, the old threshold, discarded file writes and 4 million random hashes a second.
One run each, on a machine with a load average of 50 to 90.

| Merge | Longest pause before | After |
| --- | --- | --- |
| The buckets double at 134 million | 0.4 s | Below 0.1 s |
| The buckets double at 268 million | 3.3 s, 158 steps | Below 0.1 s |
| The conversion at 537 million | 38.9 s, 320 steps, from 546 million IDs | 0.38 s at most |

With the benchmark's 1% of retries, 546 million IDs are 551 million fills. 1,543 of 1,664 stack samples of the merger were in
`Chunk.decodeInto`, which translates each old pointer through a table of 27 MB.

**Cause.** Apply stopped at five frozen memtables, and only the end of a merge freed one. So a pause lasted for the rest of the merge, whose
duration grows with the table. The threshold did not remove that: each doubling and each closing of dates also re-encodes the whole table.

**Fix.** The limit counts unmerged entries, and each step frees the share of the fingerprints that it has passed. An overloaded replica
slows down for the merge, but waits for one step at a time. A merge without input counts as one memtable, or its steps would free nothing.

**Test.** `FingerprintIndexTest.ownerWaitsForOnlyAFewStepsOfALongMerge` allows 16 tasks per wait; without the fix it counts 882.

**Cost.** Under overload up to nine memtables of 32 MiB are frozen instead of five. Throttling starts at 7.3 instead of 10.5 million
unmerged entries. The run took 231 instead of 220 s. The whole `full-day` scenario was not repeated, because it needs 35 GB of disk.
