# Decimal types of exports

0.1.0 gave each Parquet column the lowest scale that held its values. DuckDB converts all files of a query to the first
one's types, so a mark of 0.4375 became 0. fastparquet misread the delta-encoded cash. Arrow tables had precision 38, on
which Arrow refuses all arithmetic. And the dictionary was sized for a chunk, 16,384 rows, but served a row group of four.

| Option | Problem |
| --- | --- |
| Scales from the instrument definitions | The first instrument with fractional quantities changes them |
| `DECIMAL(38, 18)` throughout | quantity x mark has scale 36, which leaves two integer digits |
| Quantity (18, 8) and mark (19, 10), the widest whose product Arrow accepts | Marks from a pricer or a 3-for-1 split exceed it, so the type would change often |
| `decimal256` | polars does not read it |

No one schema serves both uses. Parquet files are queried together, where a changed type rounds silently, so marks and
amounts are (37, 18) and quantities (27, 8). Arrow tables are computed with, and a changed type is an error there, so they
have the narrow types. A value that does not fit widens its column in either.

Delta encoding is gone. Fields of accounts and instruments use dictionaries, and the three decimals per row are plain, 44
bytes together. The first attempt still failed in fastparquet: a book without marks gave an empty dictionary page.

Quantities and multipliers later became (28, 9), which still fits 12 bytes, because brokers state fractional shares with nine
decimals. (37, 18) would never widen, but DuckDB's product of such a quantity and a mark would keep two integer digits.
