# A risk report every second

**Problem.** On another machine with 8 cores, a report should follow its cut request within 100 ms, 150 ms at worst. 0.1.0
took 380 ms, with outliers near a second.

## Method

`benchmarks/risk/watch.py` on five virtual machines with 8 cores each and mutual TLS: three replicas, the gateways at 250,000
fills/s, and `risk watch --interval 1s`. A loop loads new marks, which reached 55 to 85% of the reports. The last 20 reports of
a run are compared, field by field, with `risk var` on their cuts. Stage times come from temporary timers.

## Steps

| Step | Stage, ms | Median report, ms |
| --- | --- | --- |
| A live book instead of a download; splits fetched and cut saved during the computation; a collection between reports. Not timed apart | Cut 42, decoding 19, valuation and scenarios 19, accounts 62, desks and firm 27, JSON 120, sync 8 | 282 |
| Accounts streamed to the JSON generator, and blocks appended as bytes | JSON 35 | About 210 |

- **JSON.** The blocks were already encoded in parallel, but as text, which one thread then converted to 14 MB of UTF-8. Each
  account also built three maps, and `stripTrailingZeros` divided a `BigInteger` once per zero.
- **Collections.** A report allocates about 450 MB, and 140 MB of it is live until the next one. The adaptive policy shrank eden to
  200 MB, so each report had two pauses of about 20 ms, and some a full collection of 80 ms. Eden now holds a whole report, and
  the command collects when at least 250 ms remain until the next. That takes 70 ms, which nobody waits for. Reusing the arrays
  would save it, but a report would then no longer be an immutable value.
- **Splits** take three round trips. A cache keyed by the cut's count of back-office bookings would be wrong if a split's date
  closed between two reports. The report is instead computed with the previous splits, and again if the fetched ones differ.
- **A wrong guess:** that a live book is always faster than a download. With a second process on the same cores, the book fell
  behind and each report came later than the last: 3.5, 3.9, 4.5, 5.3 s. It took three times the CPU of the scenario product. The
  book has since become cheaper, and downloads the cut when it is behind ([remote cuts](remote-cuts.md)).

## Result

Commit 01a7a8c, alternating with the `risk watch` of 0.1.0 against the same replicas, 40 reports each. These were other
machines than above.

| Median / slowest, ms | Round 1 | 2 | 3 |
| --- | --- | --- | --- |
| Now | 296 / 483 | 265 / 535 | 234 / 522 |
| 0.1.0 | 522 / 1,006 | 455 / 1,046 | 452 / 969 |

The slowest is the first or second report of a process. An hour at peak needs 56 GB per replica, and the machines had 24. At
70,000 fills/s, commit 1ba76fd wrote 3,600 reports with a median of 185 ms and a p99 of 311 ms. Only the first was late: the warm-up
cut had timed out after 2 s, so that timeout is now 5 s.

**The target is missed.** The cut and the scenario product alone take 100 ms. The product reads 4 GB, and the
[other loop orders](risk.md) did not shorten it. Untried: computing on the unconfirmed cut (about 25 ms), and the Vector API
(20 ms in a prototype), which is still an incubator module.
