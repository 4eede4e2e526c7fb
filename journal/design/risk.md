# Value at risk

## Problem

A report on 2 million rows, 40,000 accounts and 250 scenarios should take at most half the time of SciPy's sparse by
dense product and partition. Amounts must be exact, and the report identical for any thread count. The product is 500
million multiply-adds that read 4 GB from a 24 MB matrix, so cache bandwidth is the likely limit.

All figures are from a 32-core machine with a load average of about 16. Four runs of one build had medians from 426 to
477 ms, so differences below about 12% are noise.

## Design

- The cut is decoded once into a compressed sparse row matrix. Working chunk by chunk would save 56 MB, but accounts
  span chunks, and contributors need the rows again once the tail scenarios are known.
- One thread sums an account, in row order. Desks and the firm use a tree that depends on the account count alone.
- Exact amounts are 128-bit sums of 64 x 64-bit products, with `BigDecimal` for factors or sums that do not fit.
- Daily changes are cached between reports; the mark enters as a factor of the row's weight.

## Kernels

Whole report on two cores, in ms: minimum and median of 21 runs. Variants of one round ran at the same time.

| Round | Variant | Minimum | Median |
| --- | --- | --- | --- |
| 1 | Four rows per pass, vectorized by C2 | 409 | 477 |
| 1 | The same with `-XX:-UseSuperWord` | 545 | 657 |
| 1 | The same with `-XX:LoopUnrollLimit=250` | 368 | 499 |
| 1 | Two rows per pass | 373 | 521 |
| 2 | Four rows per pass | 303 | 490 |
| 2 | Panels of eight scenarios that fit the L2 cache | 415 | 574 |
| 2 | Panels, and a bound that skips contributors (`experiments/risk-kernel`) | 384 | 541 |
| 3 | Four rows per pass | 328 | 448 |
| 3 | With the bound | 275 | 501 |
| 3 | With the bound and transparent huge pages (kept) | 279 | 428 |

Two guesses were wrong: that the four-row loop was too large for C2 to vectorize, and that cache blocking with scalar
sums would beat it. The profile gave about 17% to each account's largest contributor, which prompted the bound; its gain
shows in the minimum only.

## Against SciPy

`benchmarks/risk/compare.py`, with the first variant, ten alternating runs. All 80,002 figures agree within 2e-7.

| Cores | Ruthven | SciPy | Ratio |
| --- | --- | --- | --- |
| 32 | 169 (119 to 228) | 741 (583 to 1,122) | 0.23 |
| 2 | 494 (435 to 732) | 731 (687 to 1,134) | 0.67 |

The target is missed on two cores. A JVM's first report took about 2 s in both cases.

`bench --scenario risk-watch --duration 24s` gave a median of 2.1 s and a maximum of 5.1 s from request to report, against
a target of 1 s. The machine was overloaded (median acknowledgement 2.9 s), so that run settles nothing.

## Request to report

The cut file is now written during the computation, and the accounts' JSON is encoded in parallel. The two changes were
not timed separately. One run of `bench --scenario risk-watch --duration 21s --warm-up 4s` at 603dd47 on an idle 32-core
machine gave a median of 417 ms and a maximum of 2,080 ms over 7 reports. The maximum matches the cost of a cold JVM above.

`risk watch` therefore first computes and discards a report on the newest retained cut. That does not deliver the first
report sooner; it delivers it on more recent positions. A cluster without a cut still gets a cold first report.

## The first report

On an idle 32-core machine at 250,000 fills/s, in ms from request to report, one run each:

| JVM | Without warm-up | Five reports after one warm-up report |
| --- | --- | --- |
| Default compilers, growing young generation | 1,644; 1,787 with 8 threads | 722, 375, 620, 174, 146 |
| Young generation of 600 MB | | 547, 295, 218, 210, 163 |
| C1 alone | 702 | 345, 297, 348, 319, 317 |

A single report (`risk var`, `--count 1`) therefore uses C1 alone. `risk watch` keeps C2, which takes half the time
once it is warm, and bounds the young generation. It now warms up twice, on a new cut, so a cluster without a cut is no
longer an exception.

## Two cores

On two idle cores the ratio is worse than on the busy machine, because SciPy gains more from a free L3 cache: 222 against
266 ms, or 0.83. The table has the median CPU time of one thread on the busy machine. The two variants of a row ran at
the same time.

| Change | Before, ms | After, ms |
| --- | --- | --- |
| Exact amounts in a pass of their own, and the firm as the sum of the desks (kept) | 695 | 600 |
| Those, and batches of accounts over ranges of instruments (`experiments/risk-kernel`) | 780 | 770; 0.94 on two idle cores |
| Those, and a branch-free bound before selecting the worst scenarios (the same directory) | 76 for the selection | 74 |
| Those, with the last rows padded to four and no array for the upper halves of cash | 603 | 606 |

Batches shortened the product by a quarter, but the contributors then missed the cache instead. In a microbenchmark the
four-row loop takes 36 ns per row from the L2 cache and 170 ns from memory; six rows with `Math.fma` take 32 and 133, which
does not justify an operation that is very slow without hardware support.

The product is 37% of the CPU time, decoding the cut 17%, selecting the worst scenarios 11%, contributors 9%, desks 8% and
exact amounts 7%. SciPy does only the first and the third. Half its time on two cores allows as much CPU time as it uses
itself, with no serial part; the report uses about one and a half times that.
