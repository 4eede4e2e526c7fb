# Closing a trade date

## Problem

Closing a date deletes its fills from the cluster. The archive must be complete even if a late fill arrives while it is
written, or the command dies halfway.

## Decision

The client writes the archive, reads it back and compares each source's count and quantity total with counters that the
state machine keeps separately. The close command carries the position up to which it archived, and the state machine
rejects it if a date to be closed has a later booking. Freezing the dates first would need no retry, but a crashed
client would leave them refusing fills without an archive.

The archive is gzip CSV, so that it stays readable without this product. Each batch is its own gzip member, which lets
batches compress in parallel. Its text is verbatim, because escaping spreadsheet formulas would make two fill IDs equal.

## Measurements

Single runs on a busy 32-core machine, three replicas.

- 3 million UUID fills: `fills export` 6.2 s; `eod` with archive and verification 19.1 s; 44 bytes per archived fill. At
  that rate a billion fills take nearly two hours. Verification was single-threaded.
- `TenDaysTest` with 3 million fills a day: history, index and checkpoints took 146 MB after day 10, which is one day's
  fills. Live heap was 440.8 MB after day 3 and 442.3 MB after day 10. All 11 retained cuts were identical after a restart.

Verification now reads the gzip members back in parallel, and up to 16 batches instead of 6 are converted at once. With
`benchmarks/load/run 7000000` on a quiet machine, one run each, `eod` went from 24.6 s to 6.8 s, or 1.04 million fills/s.
The two changes were not measured apart there.
