# One source can mislead two copies

A slice is confirmed by two equal reports with the voters' row digest. That digest is linear in the amounts, so it sees no
account, attribute, row of zeros, scale or date. With two followers, one of them feeds two of a slice's three copies. The simulator
renamed an account in the feed of two copies, and they confirmed the wrong cut. Once slice files replace the history, such an
error would also be permanent.

## Options

| Design | Covers | Cost | Verdict |
| --- | --- | --- | --- |
| Confirm only by copies with distinct sources | One replica's history or feed | After a few failovers every copy has had every source since its last file. With one voter down, a second source is the leader, and with one voter there is none | No cut exactly when a voter has failed |
| A copy compares a hash of its feed with a second replica | The same | The second replica extracts everything too, also for a replay, and must have that history | Doubles the extraction; a cut needs two replicas with history |
| Voters compute a digest of the state | Everything | They need the old account and whether a row exists, which is what they no longer hold | Impossible |
| A sum of change terms from the rules' deltas | All but order: two renames may swap | A hook on every path that changes a row, which must equal the records' deltas one by one, zero deltas included | Brittle |
| **A chained digest of the records' changes** | All, and their order within a bucket | One hash step per change, on a sharded cluster only | Chosen |

The first four were judged on paper, and not built.

Each voter passes a record through `ChangeExtractor` before it stores it, so the order equals the feed's by construction, and
later kinds of change are covered without a further hook. Fills on the fast path have their terms prepared with the row terms.
Unlike the row digest, this one would not notice a defect of the extractor itself, which all replicas share.
`ChangeExtractorTest` compares that with the rules.

## Two checks

1. Each marker is preceded by 31 bits of each bucket's digest, which the feed carries as a change of that bucket. A copy that
   differs stops before it answers a cut, a watch or a read. They are a record of their own, because the record of a watch
   has no room for a second array.
2. A report states the digest, and every voter compares it with its own. This is needed too: a replica that misreads a command
   has a history and a digest that agree with each other.

The digest cannot be recomputed from the rows, so a slice file has it, under the file's confirmed checksum. I first wanted to reset it at each
slice checkpoint instead. A copy that was misled before that checkpoint would then have a correct digest afterwards.

A live book starts from a cut, which has no change digest, and ignores the checks. Its snapshot is compared with two copies.
Such a comparison, and a read of one account between two markers, can still be misled by a replica whose own state is wrong;
only cuts and slice files pass through the log.

With the first check in place, the simulator's forged row digest no longer reached the voters, because its extra delta now stopped the
copies at the marker. The scenarios for the second check therefore drop the checks from the feed.
