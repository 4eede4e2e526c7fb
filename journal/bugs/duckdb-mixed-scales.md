# DuckDB rounds a wider Parquet column to the first file's type

**Found by** a model tester of the risk desk; `risk-desk/duckdb-rounds-widened-parquet` is the fixed variant. **This one is open.**

**Symptom.** An instrument with over 9 quantity decimals is defined between two exports. A query over both gives 0.123456789 for
0.123456789012. Each file is exact, and so is the query with `union_by_name`.

These attempts were run with DuckDB 1.5.1 on files from pyarrow 25:

| Attempt | Result |
| --- | --- |
| Write the wider column as text | Rounded alike |
| Add a column whose name has the scale, to force a schema error | Rounded alike; only selected columns are matched |
| Rename the wider column | An error instead of rounding, but no query finds `quantity` in that file any more |
| `DECIMAL(37, 18)` for all quantities | `quantity * mark` overflows for 100 x 50, in every book. Released files would still round later ones |
| An unused dictionary entry above 10^19, so that only the conversion fails | Rounded alike |
| Column statistics with a maximum above 10^19 | Rounded alike |
| `DECIMAL(40, 18)` | DuckDB read 8895999183852818 for 0.123456789012, even from that file alone |

The earlier file decides the type, so a later one can only make the query fail, and both ways to do that break queries that are exact
today. `ExportTest.quantityOfANewFinerInstrumentKeepsItsDigitsInAQueryWithAnEarlierExport` stays an expected failure.

**No fixed type exists either.** A quantity has up to 19 integer digits in one instrument and 18 decimals in another, and a profit has the decimals of its quantity, mark and multiplier together.
That exceeds DuckDB's 38 digits, so some export must change a type, whichever is chosen. Refusing that export would remove an exact file that the released documents promise,
to prevent a rounding in another program's query. Text for every number is exact, but breaks all arithmetic on the documented types.
