# Risk by slice

**Problem.** At 500 million rows and 50 million accounts, 100 workers on 25 machines of 8 cores should have the firm's value at risk, and every
account's, 3 s after the request, or 5 s with new marks. The figures must not depend on the division. `risk var` needed the whole cut, kept 2 KB of
scenario profits per account (100 GB), resolved every instrument again for every report, and took 92 s for 20 million rows with a million price columns.

## What depends on the whole book

| Subject | Options | Choice |
| --- | --- | --- |
| Rounding of a desk's vector | Integer vectors; a sum per worker; a sum per slice | Per slice, added in slice order by the reducer and by the undivided report alike. 256 slices and 20 desks are 10 MB in all. A sum per worker would depend on the division |
| Holidays and the default currency, which follow from what is *held* | Define them by the *defined* instruments; a second round; assume and check | A worker counts every defined instrument as held, and sends what it really holds. The reducer refuses if the whole book would have chosen otherwise. Redefining them would have made existing reports incomplete, for example with an unheld instrument that trades at weekends |
| A desk's top accounts | Send the vectors of candidates, with each account's own shortfall as a bound; a second round | Omitted. The bound is weak: on a book of equal accounts it left so many candidates that they took a third of the report's time |
| A desk's top instruments | Net quantities per desk and instrument | Omitted. With 2 million instruments those are nearly as large as the rows |

The undivided report uses the same assumption to save a pass: it computes with the previous report's currency and dates, and again if the holdings contradict them.
`risk watch` does the same with the sources and splits, which a snapshot lacks. It computes on the snapshot while the cut is confirmed.

## Design

- Four layers are cached by the SHA-256 of their parts, or by the layer below: instruments and accounts, each instrument's series, the series' changes, and the
  factors of the marks. With unchanged reference data a report touches only rows.
- One pass, a chunk at a time. The accounts at a chunk's ends are copied out and joined, so an account's figures depend on its own rows alone, on any topology.
- Accounts' results are columns of 81 bytes per account. No vector is kept; `--scenarios-output` computes them again.

## Where the time goes: one machine's share

`benchmarks/risk/SliceRiskBenchmark.java` on 8 cores of an idle machine: 20 million rows, 2 million accounts, 2 million instruments on 50,000 series. This share has
all 32 of the largest accounts, up to a million rows. The limit is the product alone, measured in the same process: it reads 40 GB from a 100 MB matrix.

| Median of 5, ms, three alternating runs | Same marks | Its CPU time | New marks | Accounts as CSV | Limit |
| --- | --- | --- | --- | --- | --- |
| First version | 1,651; 1,687; 1,427 | 11,100; 11,350; 9,780 | 2,171; 1,910; 1,979 | 444; 428; 434 | 548; 578; 551 |
| With the two changes below | 1,512; 1,286; 1,405 | 10,290; 8,560; 9,120 | 1,886; 1,721; 1,828 | 360; 436; 427 | 499; 682; 595 |

The two changes were timed together. Their shares are from profiles on a busy machine:

| Change | Before | After |
| --- | --- | --- |
| An instrument's factor, series and exact unit values in 32 adjacent bytes, read in a loop of its own | Exact amounts 17%, lookups 4% | Under 3%, 11% |
| The worst 7 of 250 scenarios: a bound from the worst scenarios of the account's riskiest row, a branch-free filter, and ranks by counting | 19% | 13%, and 7% for finding the seeds, which then moved into the loop of lookups |

**A wrong guess:** that seeding would cut the selection to a quarter. It removed the mispredicted branches, but added dependent cache misses.
The product is now 45% of the pass. The wall time exceeded an eighth of the CPU time by 0.25 s, the time of the largest account on one thread, so the product of a long account is now summed in parallel segments.
The report has a pool of its own, because the common pool also applies the live books' changes.

## The main job's size

`benchmarks/risk/at-peak`: 2 million rows, 40,000 accounts, 12,000 instruments, `risk watch` on 8 cores, and the cluster, 250,000 fills/s and new marks on the other 24.

| Median / slowest of 20, ms | Round 1 | 2 | 3 |
| --- | --- | --- | --- |
| Before | 185 / 399 | 169 / 273 | 172 / 380 |
| After | 184 / 305 | 178 / 302 | 177 / 348 |

**The target of 110 ms is missed, and nothing was gained.** The snapshot arrives sooner than the cut did, but the contributors now need two more passes over the rows, where they
had read kept vectors. One run with timers, on a host that stole CPU time, had these medians:

| Snapshot | Marks | Pass over the rows | Contributors | 14 MB of JSON | Sync | Total |
| --- | --- | --- | --- | --- | --- | --- |
| 14 | 8 | 129 | 15 | 43 | 3 | 212 |

The profile is flat: the product 34%, JSON 17%, contributors 13%, lookups 13%, the selection 8% and copying rows 5%. What stands in the way is the product's traffic, 4 GB from a 24 MB matrix that
shares the third-level cache. On the busy machine a row takes 18 ns from the second-level cache, and 112 to 135 ns from that matrix.

| Tried | Result |
| --- | --- |
| Scalar sums over panels of eight scenarios, which fit the second-level cache; a loop alone, on 8 threads | 147 ns per row against 112, and 209 with half as many rows per panel. This repeats [the earlier result](risk.md) |
| Top accounts from recomputed vectors, pruned by each account's own shortfall | 34% of the report. Per-series shortfalls, summed over the rows, take 9% |

The Vector API, which made panels pay in a prototype, is still an incubator module. Single precision would halve the traffic, but a firm's figure would then be wrong in its last few digits before the point.

## Against NumPy

`benchmarks/risk/check_numpy.py`, once, on three shard servers with 256 slices: 20 million rows, 2 million accounts, 2 million instruments, two currencies and prices from Parquet. All amounts of the
accounts, the 20 desks and the firm were equal. Value at risk and expected shortfall differed by at most 2.8e-15 of a vector's largest magnitude. The reports of two and three workers were identical.

## Parquet

Apache's reader, without Hadoop, adds 10 MB to the release. It is for convenience rather than speed: on a busy machine, a command with 50,000 series took 12 s from CSV, 14 s from Parquet with a row per symbol, and 16 s with a
column per symbol. The gain at this size comes from sharing series, which makes the history 100 MB instead of 4 GB.
