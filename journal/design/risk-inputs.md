# Rates, splits and holidays in risk reports

The cuts were exact, but figures made from them were wrong with status `ok`. EUR 100,000 had no value at risk in dollars
when EURUSD fell by 4%. An unadjusted 2-for-1 split turned an expected shortfall of 100 into 5,000, and a gap of three
years counted as a day. In the other direction, one holiday row or one new listing failed every desk's report.

## How an offline report learns of splits

| Option | Outcome |
| --- | --- |
| A new section in the cut | Rejected: 0.1.0 readers check the part count and the end of the header |
| Splits disguised as exchange rates or sources | Rejected: old readers would list them, and the rates select the report's currency |
| `risk var` asks the cluster | Only without the file. Whether there is a figure then depends on the cluster, but never its value |
| Guess from the prices alone | Cannot tell a crash from a split, and misses a 5-for-4 |
| A file beside the cut, tied to it by the cut's checksum | Chosen. It is written even when empty, so that its absence means unknown |

The Python client and HTTP do not write the file. At first the guess remained for their cuts, as a refusal of changes near
3:2 or beyond 2:1. That read a 5-for-4 split as a loss of 20% with status `ok`, so unknown splits now give no figure. A cut
with no back-office source and no earlier end of day proves by itself that it has none. The next cut format should hold
the splits.

An upgraded cluster listed no split of a date that 0.1.0 had closed, and its file read as a complete list. Version 1 does keep
which instruments had a split or an expiry, so the file now has a row without terms for each, and they get no figure.

Vendors deliver adjusted and unadjusted histories under the same header. The ex-date's change has two readings, and the
smaller is accepted only if the other is twice as large and exceeds every other day's move. A 101-for-100 split fails
that test, so the desk states `split_adjusted`.

## Exchange rates

A scenario revalues (V (1 + r) + C) (1 + f). Written as V r (1 + f) + (V + C) f, the first term is one series per
instrument, so the kernel is unchanged, and the second costs one vector per account and currency rather than per row.

## Holidays

Skipping rows without a held price has a trap: a book that holds only a new listing makes every earlier row a holiday.
If too few rows remain, none is skipped, and the instrument is named with its first missing date. A holiday of only one
of several held markets is still a missing price, because carrying a price forward hides a vendor's hole as a zero return.

## Opening positions

They join the baseline at the previous close, so their earlier profit is left out and the day's price change counts.
Valuing them at the current mark was rejected: the baseline would keep moving after the position is sold. They are found
in the history, and only when the count of back-office bookings in the cut's sources has grown.

`TradingDaysTest` compares every figure of four days with a model that counts in pre-split units and revalues in full.
