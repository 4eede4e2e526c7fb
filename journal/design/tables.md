# Publishing cuts, and files on S3

Goal: a reader sees a whole cut or none, workers divide a cut by slice, and 2 million rows take 2 s as Parquet and 5 s into PostgreSQL.

## One set of types for all slices

`cut export` scans its rows and widens a column for a rare value. Per slice, that gives files of different types, and DuckDB converts
them to the first file's. The options were a final step that rewrites the narrow slices, which makes files mutable while workers may
still repeat them, or types from the reference data alone. The scale follows from the instruments and marks, but the integer digits do not. So
a larger amount is an error that names the row, and `--text-decimals` publishes it. That also saves the scan. `cut export` kept its bytes (SHA-256
compared at 2 million rows, both formats); its CPU time was 3.4 s before and 3.4 to 3.7 s after for CSV, and 4.2 to 4.5 and 4.0 to 5.0 s for Parquet.

## PostgreSQL

These were reasoned, not built:

| Option | Why not |
| --- | --- |
| `TRUNCATE` and `COPY` in one transaction | Blocks readers for the whole load, and one transaction cannot span workers |
| One table with a position column | Deleting a cut leaves as many dead rows |
| A partition per cut, attached at the end | A query planned before the commit and executed after it sees the new cut's number without its partition |

A table per cut behind a view was chosen. The manual's MVCC caveats say that catalog access ignores the isolation level, so an old snapshot gets the
new view with only the slices that had committed. The view therefore also requires the cut's row, which the last transaction writes.

## S3

- AWS documents 412 for a failed condition, and 409 for a concurrent write, after which a multipart upload must start again. After any
  failed write, the object's SHA-256 in its user metadata tells whether the write was ours.
- A listing without `IsTruncated` is an error. The tests cut a listing off at four offsets, the first byte included.
- The part limits (5 MiB, 10,000), and that a missing key gives 403 without `s3:ListBucket`, were not confirmed against AWS's pages or AWS itself.
- `eod` moves files and replaces its manifest. A redo log in the bucket would make each upload atomic, but sends every file twice. Instead
  the job calls `DirectorySync` between its ordered steps, and a move accepts an equal file at its target. A test allows one write per run of a restatement.
- The JDBC driver logs a malformed URL with its password, and the SDK logs signed requests at DEBUG. Both loggers are capped.

## Time

2 million rows, 40,000 accounts, 12,000 instruments, from JVM start to exit (`benchmarks/tables/run`). The 32-core machine was heavily overloaded in
every run, so these are upper bounds. A run on a separate machine timed out before its buffered output appeared.

| Version | Directory | S3 | PostgreSQL |
| --- | --- | --- | --- |
| First, load average 79 | 3.7 to 4.5 s | 7.4 to 8.9 s | 5.3 to 5.4 s |
| A further cut with `--interval` | 1.2 s | 2.1 s | 3.4 s |
| Parallel parts and an early cut request, load average 42 to 58 | 2.7 to 3.1 s | 5.1 to 5.3 s | 5.1 to 5.8 s |
| The same with C1 alone, which a single cut now uses | 2.5 to 2.7 s | 3.6 to 4.1 s | 4.4 to 5.4 s |
| A further cut with `--interval` | 0.6 s | 1.0 s | 3.9 s |

So a periodic publisher meets the goals, and a single Parquet run did not here; `cut create` took 0.7 s in the same conditions.

On 32 idle cores, commit b825009c, nine single runs took 1.61 to 1.94 s to a directory and 2.47 to 2.64 s to S3, and a further cut 0.3 and 0.5 to 0.6 s. So the
directory had met the goal all along, and S3 misses it by its start-up. PostgreSQL was not timed there.

The first version sent the parts of an upload one at a time, and opened the destination before it requested the cut. In a trace of one S3 run, 2.7 s passed between the first
SDK class and the first response: 2,053 SDK classes and 603 of Jackson are outside the class-data archive. An archive for them is the next step.
With 256 slices, C1 alone took 8.6 s of CPU instead of 13.8 for a directory, and 12.9 instead of 17.6 for S3.

Wrong guesses: compression was to give 46 MB of 111, but random amounts scaled by 10^18 leave 75 MB, and 86 MB in 256 files. And bounding the download was to bound the
memory, but sixteen slices' encoders exhausted a heap of 100 MB. Their number now follows the heap, and 2 million rows in 256 slices publish in it.

Spark 4.1.2, DuckDB 1.5.1 and psql 18.6 gave equal counts, sums and a filtered count for that cut. Spark is not part of CI.
