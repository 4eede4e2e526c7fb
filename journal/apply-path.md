# Cost of a fill on the sequencer

**Problem.** 8 million fills/s leaves about 100 ns a fill for admission and apply together.

`benchmarks/apply`, on a shared machine (load average 16 on 32 cores), five rounds of 4 million UUID fills with the real
history and shards: admission 138 to 199 ns, apply 664 to 710 ns, 0.1 to 0.2 bytes allocated per fill. A group of one
fill, which takes the general path, cost 4.4 to 13 us and 4 KB.

| Share of the state machine's samples | Cause |
| --- | --- |
| 27% | Index prefetch and probe, in admission and again in apply |
| 26% | Account, instrument and source lookups |
| 11% | Varint decoding |
| 9% | History append |

Two changes followed: account and instrument slots are prefetched per batch (d8c6914), and varints are decoded from one
word without a branch on their length (f68a24e). Their gains have not been measured: the one comparison run on a quiet
machine failed to build. The figures above predate both.
