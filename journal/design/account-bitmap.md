# The voters' accounts

A voter of a sharded cluster needs only to know whether an account exists. It still kept every account, and a hash table of the IDs.
Measured in one process with 50 million accounts like `account-123, desk-45`, on a machine with a load average above 100, so the
times are only rough:

| | `PackedMap` and `KeyIndexer` | `IdBitmap`, consecutive IDs | `IdBitmap`, random IDs below 10^9 |
| --- | --- | --- | --- |
| Heap | 3,276 MB | 9 MB | 157 MB |
| In each checkpoint | 1,412 MB | 9 bytes | 51 MB |
| Restore | 36 s | 0.5 s | 1.9 s |
| Adding one | 3,100 ns | 13 ns | 710 ns |

On separate 8-core voters the old catalog took about 170 s to load, bound by the sequencer, and kept both collector threads busy afterwards.
The first attempt at this measurement never ended: `ByteWriter` doubled its length in 32 bits, so above 1 GiB it grew by a few bytes per write.

| Structure | Why not |
| --- | --- |
| `RetiredIds`, the persistent set of 64-ID blocks | A path copy and a new leaf per ID, about as slow as the old map |
| A flat bitmap, or pages of 8 KB | 256 MB for IDs up to 2^31, or 120 MB for 40,000 random nine-digit IDs; and every query copies the catalog |
| A compressed bitmap of a library | The threads that prepare fills read while the sequencer adds |
| **Three levels with leaves of 512 IDs, copied on write after each copy** | Chosen |

It also replaced the ID table of unsharded clusters, and the set of instruments with rows, whose `RetiredIds` took 40% of the
sequencer's time in the first 15 million rows of a load.

The list of accounts now comes from the shard servers, at a logged marker. So `listAccounts` on a sharded cluster needs a majority and
a copy of every slice, and so does the start of a gateway that resolves names.
