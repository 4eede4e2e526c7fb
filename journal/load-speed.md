# The speed of `load fills` and the FIX gateway against 0.1.0

**Problem.** Neither may be slower than 0.1.0, although both now check more. The gateway meets that; the loader does not.
Runs alternate on one virtual machine with 8 cores and JDK 17. Equal runs differed by up to 30% in CPU time.

## FIX gateway

`FixRateBenchmark`, thousands of reports per second, in the second and third round of three processes.

| | 0.1.0 | Now |
| --- | --- | --- |
| With the leak in `SessionLog` (`input-audit.md`) | 220, 244; 218, 215; 201, 218 | 208, 239; 223, 217; 212, 222 |
| Without it | 273, 268; 247, 240; 209, 220 | 302, 319; 260, 292; 259, 258 |

## `load fills`

Three million new fills, 40,000 accounts and 12,000 instruments with skewed keys. Both loaders send to one replica of 0.1.0.
The wide file has names, a side, a currency and two ignored columns; 0.1.0 looks at none of the last three.

| Seconds | 0.1.0 | Now |
| --- | --- | --- |
| IDs, wall | 3.50, 3.22, 3.51, 3.67 | 3.59, 3.71, 3.74, 3.80 |
| IDs, user CPU | 7.8, 7.7, 7.3, 8.2 | 8.1, 8.0, 7.5, 8.3 |
| Wide, wall | 3.48, 3.56, 3.78, 3.83 | 3.86, 4.18, 3.90, 3.93 |
| Wide, user CPU | 11.7, 11.5, 11.7, 11.1 | 14.1, 15.2, 14.9, 15.2 |

Before this work the wide file took 12.7 to 16.2 s of CPU against 9.0 to 9.8, each release with three replicas of its own.

| Attempt | Result |
| --- | --- |
| Names in one flat table | 412 profile samples against 831 for 0.1.0's map. Kept |
| A cache of every field's text, and one of passed currency checks | 180 and 354 samples, about what they replaced. Removed |
| A cache of words only, sorted ID arrays, one resolution per row, lines counted eight bytes at a time | Together from 2,686 reader samples to 2,178; 0.1.0 has 1,968. Kept, but the timings barely moved |
| Both tables fetched while the lines are counted, and no second parse of a quantity | Together, the CPU of the file of IDs from 12% above 0.1.0 to 4%. Kept |
| One reader alone for 50,000 to 400,000 lines, against contended JIT counters | No gain |
| Other inlining limits, more compiler threads, a young generation of 8 MB | None gained |
| `UseCondCardMark`, against false sharing of the card table | No gain: 14.3 to 15.3 s against 11.8 to 12.8 |

Profiles with three or four readers differ by 10%, and timings with eight by 30%. The cause is not known.

Two early series were invalid: the jars had been replaced under an existing class archive, which the launcher did not rebuild.
In one run with three cold replicas, 0.1.0's loader took 6.8 and 5.7 s against the new replicas, and 5.9 and 4.5 s against its
own, so the replicas may add to the difference.
