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

## A repeated load

On 32 cores, `benchmarks/load/run` (five million rows) took 4.8 s against 4.7 for 0.1.0 on the first load, and 3.9 against 3.2
on the repeated one, in which every row is a duplicate. About half of the time is the check phase. Two findings came from there:

- Counting lines took a third of the loader's CPU, because the threads ran profiled C1 code and contended for its counters.
  `LineCounter` is now warmed up on one thread.
- Collections took 256 ms before `MaxTenuringThreshold=1`. That option was not timed alone.

The aim was to gain another 0.8 s in the loader. **It gained 0.2 s.** The guess that the loader caused the difference was wrong.
The figures below are means of runs in random order on up to four virtual machines with 8 cores, JDK 17 and three local replicas.
Equal runs differed by up to 45%. Nothing below was timed on 32 cores.

| Repeated load, seconds (4 runs) | Replicas of 0.1.0 | New replicas | Check phase alone | One row |
| --- | --- | --- | --- | --- |
| Loader of 0.1.0 | 4.84 | 5.92 | 1.95 | 0.39 |
| New loader | 4.87 | 6.49 | 1.91 | 0.41 |

### Check phase

A file with a malformed last line times this phase alone, JVM start included. Each attempt has the baseline of its own series.

| Attempt | Runs | Seconds | Baseline | Decision |
| --- | --- | --- | --- | --- |
| `-C1ProfileBranches` | 14 | 1.77 (1.54 to 1.98) | 1.89 (1.64 to 2.18) | Kept. Two other series gained 0.12 and 0.13 s |
| `MaxTenuringThreshold=0` | 12 | 1.94 | 1.91 | Kept, because the GC log shows one pause of 50 ms instead of two |
| Both | 14 | 1.69 (1.39 to 2.03) | 1.89 | The present options |
| No C1 profile of calls and casts either | 4 | 1.84 | 1.91 | No better than branches alone |
| `-TieredCompilation` | 4 | 1.97 | 1.91 | No gain |
| C1 alone | 4 | 2.71 | 1.91 | Slower, although it equalled C2 on 32 cores |
| Lower tier 4 thresholds; `Tier3DelayOn=1`; `-Xbatch` | 4 | 2.10; 2.06; 2.50 | 1.91 | Slower |
| Four readers, through `ActiveProcessorCount` | 4 | 2.66 | 1.91 | Slower |
| One reader alone for 300 ms | 8 | 2.12 | 1.95 | Slower |
| No uncommon traps, since the first end of a segment deoptimizes every reader | 8 | 2.19 | 1.95 | Slower |
| `dontinline` for the parsers; `InlineSmallCode=500`; fewer loop optimizations | 8 | 1.91; 1.94; 1.90 | 1.95 | Within the noise |
| The default `FreqInlineSize` | 12 | 2.22 | 1.91 | Slower |
| Small pages; a young generation of 32 MB | 11 to 12 | 1.92; 1.97 | 1.91 | No gain |
| Spool blocks of 32 KB; the same with 64 segments on 8 threads | 11 to 12 | 1.95; 1.88 | 1.91 | Within the noise |

C2 has less information without C1's branch counters, but no loss showed: two readers took 3.17 s against 3.29, and a whole
repeated load 5.56 against 5.61 (8 runs each).

### Send phase

The loader's two threads each use under 20% of a core, and the leader's session thread 100%. Polling `ResultWindow` once per 256
rows took 5.83 s against 5.73, and a quarter or four times the pending commands 6.19 and 6.17 (8 runs each). Removing the `Result`
per row was therefore not tried.

Of the session thread's 247 profile samples, 79 hash and probe keys, 46 are in `RetryFinder`, 44 in `CopyFilter` and 35 resolve
IDs. That profile is of a later repetition: the last rows of a replay are recent enough to activate the filter, which expires by
log position, and duplicates do not advance the position. The first table thus overstates the difference for a first repetition.
An earlier profile was discarded, because the load ran at a fraction of its rate just after the recorder's first start.

| Change to `RetryFinder`; new clusters, 7 to 8 runs | First load, seconds | Repeated load | Decision |
| --- | --- | --- | --- |
| None | 17.0 | 6.19 (5.49 to 7.25) | |
| A likely replay leaves its first 16 lookups to the reader too | 15.9 | 5.41 (4.49 to 6.45) | Not applied |
| It also skips the probe of the newest keys | 16.5 | 5.66 (4.56 to 6.37) | No further gain |

Neither change should affect the first load, so about half of the apparent gain may be noise.
