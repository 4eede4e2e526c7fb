# Loading CSV

## Problem

`load fills` should reach 1 million rows/s, yet a malformed row must leave nothing half applied, and a later row can
show that `1.234` or `01/02/2024` in an earlier one meant something else. So no row is sent until all are checked.

## Attempts

5 million rows with UUIDs, three replicas, one run each, on a 32-core machine with a load average of 30 to 50.

| Design | Checking, rows/s | Sending, rows/s |
| --- | --- | --- |
| Parse twice | 700,000 | 530,000 |
| The same with a 64 MB young generation, which is reused instead of faulted in | 1,150,000 | 520,000 |
| Parse and encode once, into a temporary file | 820,000 | 480,000 |

The guess that the second parse limited sending was wrong. Without it the sending thread was 26% busy and the rate no
higher: the load made about 6,000 log entries, each near the sequencer's quota of 32 KiB per connection. The temporary
file stayed, because it sends exactly what was checked and lets segments be parsed in parallel.

The two phases run in sequence, so each needs over 2 million rows/s. A file without quotation marks or a `group_id`
column is therefore split at line feeds and parsed on up to 8 threads. `benchmarks/load/run` times the whole command.

One run each with 7 million rows on a quiet 32-core machine, JVM start included:

| Sequencer | New rows/s | Duplicate rows/s |
| --- | --- | --- |
| Quota always applies (93c82a7) | 772,000 | 377,000 |
| No quota for a connection that is alone, and [cheaper retries](apply-path.md#retries) (6928392) | 1,068,000 | 1,222,000 |

Checking ran at 6.6 million rows/s and sending new rows at 1.5 million.

## Files as people save them

Eleven readers each ran on 42 to 72 respellings of a sample. That found two silent changes of contents, both fixed: a
no-break space inside a reason was kept, and a currency code with an accent or a final period was accepted. Totals rows,
currency signs and spreadsheet serial dates are refused with their line and value. A symbol in `--model` that names no
instrument is ignored, since one model file may serve several books; the report lists the overrides that took effect.

## The start of the check

In a load of 5 million rows that took 4.5 s on an idle machine, the first second checked only 2.9 million rows, because the
readers share the counters of profiled code until C2 has compiled it. User CPU seconds of the check alone, with 16 readers
on a busy machine:

| JVM option | Runs |
| --- | --- |
| None | 12.9, 16.4, 16.3 |
| C1 alone | 15.3, 15.0, 15.9 |
| `-XX:MaxInlineLevel=4` | 13.4, 13.4, 14.3 |
| `-XX:FreqInlineSize=70` (kept, with up to 16 readers) | 11.9, 10.4, 11.9 |
| `-XX:-BackgroundCompilation`, whose readers wait for the compiler | 10.5, 9.6, 9.2, but no less wall time |

On an idle machine (2c85c4d) the first second then checked 2.7, 3.8 and 4.1 million rows, and whole loads ran at 0.97, 1.16
and 1.11 million rows/s, so no gain is shown for the whole command. During the first of these the virtual CPUs often waited
for their host. Sending takes about 2.5 s, at 1.8 to 2.3 million rows/s, while the replicas still run their JVM warm-up.
