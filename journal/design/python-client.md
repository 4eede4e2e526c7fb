# Python client

## Problem

The desk needs a verified table of 2 million rows in under 1 s, with exact decimals and without a compiled extension.
NumPy has no 128-bit integer, and a Python `Decimal` per value is out of the question.

## Design

A chunk is decoded with unaligned word loads. Quantity, cash and profit are each a sum of products, computed modulo
2^128 and written straight into Arrow's decimal buffer. A floating-point bound on the magnitudes selects, per chunk,
one word, two words, or Python integers and `decimal256`. It never contributes to a value.

## Measurements

`to_table` on 1,995,744 rows over 12,000 instruments, in seconds. The 32-core machine had a load average of 45 to 68,
so these are rough.

| Version | Runs |
| --- | --- |
| First: binary search per row, always two words | 1.09, 1.17, 1.13, 1.04 |
| Varints without a slice per byte | 1.24, 1.24, 1.18, 0.99: within the noise |
| Three threads over the chunks; removed | 1.58, 1.38, 1.20, 1.63, at twice the CPU time |
| Direct-mapped instrument lookup and the one-word path, measured together | 0.96, 1.31, 0.90, 0.74, 0.72, 1.01, 0.82, 0.76 |

Threads were a wrong guess. NumPy releases the GIL, but a call on 16,384 rows is probably too short to pay for that.

From request to table, `benchmarks/fetch_table.py` took 0.80 to 1.23 s on the same busy machine, of which 0.22 to 0.34 s
until the cut was verified. The first call of a process took 1.36 s, because pyarrow imports pandas, and 3.6 s when it
was also the replicas' first HTTP request and first cut. No idle machine was measured, so the target is not yet shown.

## Converting chunks on two threads

On an idle machine, a table of 2 million rows takes about 1.0 s, of which download and verification are 0.2 s. Converting
chunks on two threads while the next one is decoded gave 0.98 to 1.28 s for the third to fifth call, against 0.92 to
1.14 s, in two alternating pairs. It was not kept. The profile's largest items are Arrow's `take` for the symbol, currency
and mark columns, and decoding 12,000 instruments in Python.

## Filling the columns in place

`to_table` with the decoding of instruments and marks, on a busy machine: user CPU seconds of a process's first three calls.

| Version | Runs |
| --- | --- |
| Before | 1.02, 0.75, 0.55 |
| One buffer per column, upper words only where needed, no `pyarrow.array`, dictionary columns | 0.50, 0.56, 0.47 |
| Instruments and marks decoded as columns; plain strings from one `take` per column, on three threads (kept) | 0.48, 0.44, 0.33 |

The last row still includes about 0.09 s for Python lists that `to_table` no longer needs. `pyarrow.array` imports pandas to
test its argument's type, which was the first call's extra cost. To decode entries of variable length without a loop over
their fields, NumPy computes for every byte offset where an entry starting there would end; Python only follows that chain.

Dictionary columns saved 20 of 172 MB and were dropped, because they break ordinary code: `Table.sort_by`, `.str` in
polars, and both sorting and `.str` in pandas with `ArrowDtype`.

`benchmarks/clients/measure.py` then showed that a replica's first HTTP request took 702 ms (busy) to initialize Jackson.
A replica now does that in the background. On an idle machine the first table took 0.45 s and later ones 0.23 to 0.30.
