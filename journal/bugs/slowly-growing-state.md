# Term starts, splits and retired IDs have no bound

A model reviewer of the journal suspected that they exhaust the heap. Measured once, as live heap after a collection with 500,000 of each:

| State | Bytes each | An extreme decade | Heap |
| --- | --- | --- | --- |
| Term start | 95 | An election with a command every 10 minutes | 50 MB |
| Split, with a 25-character reason | 304 | 10,000 a year | 30 MB |
| Retired ID, far from any other | 35 | A million a year | 350 MB |

All three are heap objects, so `memory_full`, which measures the live heap, already counts them. From then on splits and
definitions are refused with that reason. A retirement is still accepted, but frees an instrument and its expiry, which are larger than its ID. Only
term starts go on growing: the 20% that remain of a 1.5 GB heap hold 3 million, or five days of nothing but elections 140 ms apart.
So a clear refusal comes first, and nothing was changed. Dropping old term starts would make a returning client's watermark unverifiable.
