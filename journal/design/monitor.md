# The monitor: exact figures of one position, at live marks

**Problem.** A risk desk asks all day what each legal entity's profit is and who is over a limit. The target: 2 million rows, 250,000 fills/s, 100,000
limits and all marks changing every second, with a breach reported within 100 ms at p99; within 1 s on 100 million sharded rows. Every figure must equal
the risk report of the cut at its position.

## Where the marks come from

The marks of a position are not a function of the commands that a subscriber sees. They depend on which version is live, on its chain of bases, on the
date of each mark and on the splits, and a cut has none of those origins. Only the last option was built; the others were rejected on paper.

| Option | Against it |
| --- | --- |
| Replay the marks commands in the client | A second copy of the rules, whose starting state no cut has |
| Take a snapshot after each change of marks | A logged, rendered and retained cut every second, of 100 million rows |
| Log the converted marks | Doubles their size in the history, and changes the state machine |
| **The stream announces a change; a query returns the live marks and the first position at which they held** | A version that is superseded before the query is skipped |

The first position is what makes it exact. The answer is of some later position P, and holds from its first position until the first announcement after P.
The monitor applies rows without valuing them until it gets there. So a monitor that is behind skips to the newest marks instead of falling further behind.

## The change stream, not the feed

A live book would have given the rows, with digests. But the feed groups a page's changes by slice, so only page ends are positions. That would miss a breach
that lasts less than a page, make events depend on timing, and need a page boundary at each change of marks. The change stream has every position, at the
price of decoding `BigDecimal`s on another thread and of having no digest. Checking after each position needs a cheap comparison: a `double` decides unless
it is within 2^-40 of the terms' magnitude from a level, and then `BigDecimal` does.

## Revaluing

Gross exposure needs every row's sign, so the monitor holds every row. Sums by cell and instrument would make new marks cheap for 25 desks, but 50,000 clients
have about as many such sums as rows. So the first design scanned all rows for new marks, and that one scan also serves any grouping.

The wrong guess was 3 ns per row. The first version took 870 ms for 100 million rows on 32 cores, and its p99 was 2.7 s: it valued one version in three.
The arithmetic was not the cost. With 10 rows per account, an account is a chain of about 12 dependent cache misses, each row misses two tables of factors,
and each of 32 threads had its own objects for all 50,000 clients.

CPU time in ns per row from `benchmarks/monitor/ScanBenchmark.java`, with 5 million rows and 400,000 instruments. The machine was overloaded, and repeats
differed by up to half. Each line adds limits to those above it, and shows the change that addresses them.

| Work | Before | After | Change |
| --- | --- | --- | --- |
| Limits on 20 desks | 112 | 20 | Load each block of 64 accounts one level at a time; both factors in one cache line |
| The same with 1,000 instruments, whose factors stay in the cache | 34 | | |
| 4 entities | 122 | 24 | A flat array of each account's sets |
| 8 sectors | 164 | 70 | Sum by class of instruments, instead of a hash lookup per row. It gained little: 42 ns more before, and 19 to 46 after |
| 50,000 clients | 268 | 72 | Scan in the order of clients, so a client's sums are created about once, not once per thread |
| Figures by desk | 68 | 34 | The blocks of the first line |
| One fill on a random account, with its limits | 2,800 | 1,200 | Load 32 fills' rows and cells one level at a time |

The second wrong guess was that this factor of 3.7 would carry over. On 100 million rows the scan fell only to 560 ms, the figures by desk stayed at 280 ms, and p99 was 2.1 s.
The cause was not isolated; a scan reads about 5 GB, so the machine's memory bandwidth is the suspect. The work itself had to shrink:

- The firm, and each set of accounts with over 4 rows per instrument, keeps its long quantity, short quantity and cash by instrument. New marks value those, which replaced
  the classes of instruments. With 10 million rows and 40,000 instruments, limits on desks, entities and sectors then take 2 ns per row. Clients still need the scan, at 55 ns.
- Scans for figures get a tenth of the time instead of a quarter, in a queue of their own.

Checking 100,000 limits after new marks took 27 ms on one thread, also in cache misses. The parallel pass that merges the sums now finds the few that change: 0.7 ms.

Two changes to the valuation that `risk` shares were not measured alone. The common scale of the factors is chosen so that most fit 64 bits; a fixed limit of 12
decimals sent every row through `BigDecimal` once marks and rates had more together. And cash beyond 64 bits, which is 9.2 billion at 9 decimals, is multiplied in 128 bits.

## Results

`bench --scenario monitor` on one machine with 32 cores, which also ran the cluster and the load. Milliseconds from a fill's scheduled send to its event, for 20 s.

| Version | Rows | p50 | p99 | Marks versions with events, of 31 |
| --- | --- | --- | --- | --- |
| First | 2 million | 5.4 | 51 | 29 |
| First | 100 million | 2,007 | 2,703 | 10 |
| Overlapped misses | 100 million | 1,253 | 2,089 | 14 |
| Holdings, three runs | 2 million | 5.7, 6.1, 5.6 | 41, 51, 47 | 30, 30, 30 |
| Holdings, three runs | 100 million | 1,327, 1,212, 1,020 | 1,966, 1,647, 1,556 | 15, 16, 21 |

**These runs missed the target of 1 s on 100 million rows.** The third wrong guess was a p99 of about 0.7 s with holdings. Those runs had no timing of the phases, so the split between the
scan for the 50,000 clients, the fills and the preparation of 400,000 prices is unknown. The next run should have it, and should also try limits on large groups only, which need no scan
and were not measured on a cluster.

## Where the time went

The monitor now times the phases of its thread. The change below preceded the first complete run with that timing, so the split of the earlier runs is still unknown.

Each group of three or more accounts that is too small for holdings by instrument keeps its quantities in two arrays, and its cash by currency and scale. A fill appends one entry, and new marks read 12 bytes per row in sequence.
CPU time in ns per row of `ScanBenchmark`, with 10 million rows, 400,000 instruments and 5,000 clients on an overloaded machine, once each:

| Version | New marks | One fill |
| --- | --- | --- |
| Scan of the accounts | 75 | 2,400 |
| Arrays, and each block's factors loaded in a loop of their own | 14 | 2,760 |

Without that loop, the arrays took 33 ns per row on 20 desks, against 44 for the scan: the lookup of the factors was the cost, not the rows.

One run on 100 million rows then had a median of 598 ms and a p99 of 1,180 ms, with events for 25 of 31 marks versions, on 5.0 cores instead of 8:

| Phase | Share of the thread |
| --- | --- |
| Bookings | 71% |
| Revaluing | 9% |
| Reads of the page | 9% |
| Fetching marks | 5% |
| Preparing prices | 4% |
| Waiting | 1% |

**The target is still missed, because the thread is saturated.** The fourth wrong guess was that the scan mattered most. A fill takes 2.9 microseconds on this book, not the 1.2 measured on 5 million rows. It removes and adds its row in the
holdings and cells of the firm, a desk, an entity, a sector and a client. Applying the difference once would remove about half of those updates; dividing the sets among threads would do more. Neither was built.

## The day's profit

The baseline is that of `risk watch`, from the same class. It needs a cut, because opening positions, their reversals and splits move it. Recomputing it in the
background after each of those is simple, and leaves a gap in which `daily_loss` has no value. Reporting `unknown` there would send two events per limit after every
reversal, so a limit keeps its status for 10 s.

One near miss: the monitor asks for a single slice of that cut, since it needs only the header. While this was written, the baseline began to follow the slices of its
cut, for workers. The monitor would have had a baseline of 0 for all other slices. The comparison with `risk` uses 64 slices for that reason.

## What stands in the way

- One process holds the whole book. 500 million rows would need a monitor per range of slices, and a reducer that adds their cells at common positions.
- Reads of figures run on the thread that checks limits. They get a tenth of its time, but one scan still delays a breach by its length.
- A replica converts the marks on its sequencer when the monitor asks, if any split exists. A cut does the same, but less often.
