# The row encoding of a cut

On loopback a cut is bound by CPU, and between machines by bytes. Every byte is also hashed on each replica and on the
client, at 1.4 GB/s per core, so a smaller canonical form saves CPU too.

`experiments/cut-encoding`: the main job's 2 million rows after 7.5 million fills. Encode, hash, compress, send,
decompress and verify, over 8 loopback connections on a quiet 32-vCPU machine. The 100 MB/s link is emulated by pacing
the senders. Median (range) of 21 runs for loopback, median of 3 for the link.

| Encoding | Bytes per row | Loopback, ms | 100 MB/s, ms |
| --- | --- | --- | --- |
| Raw words | 32.00 | 17.2 (16.1 to 21.1) | 642 |
| Raw + LZ4 | 18.94 | 36.7 (34.4 to 39.7) | 381 |
| Raw + zstd level 1 | 15.42 | 54.3 (51.1 to 55.5) | 312 |
| Key deltas and varints | 12.33 | 16.9 (15.2 to 19.0) | 248 |
| The same without trailing decimal zeros | 8.73 | 20.8 (19.9 to 25.3) | 176 |
| **Length descriptors, without trailing zeros** | 8.81 | 9.5 (8.8 to 13.6) | 177 |
| Descriptors + LZ4 | 8.23 | 11.5 (10.9 to 15.6) | 166 |
| Descriptors + zstd level 1 | 7.77 | 15.9 (15.2 to 18.5) | 157 |

- Cash has 9 decimals and prices mostly 2. General compressors cannot see a factor of 10^7 in a binary integer. Removing
  it per row saves 3.6 bytes; without that, varints miss the target of 12. One exponent per chunk was rejected
  unmeasured: a single sub-penny price would set it for 16,384 rows.
- Descriptors are as small as varints and twice as fast, because a field is one 8-byte store with no branch on its
  length. They also let numpy decode a chunk without a loop.
- zstd on top gains 11% on the slow link, costs 68% on loopback, and would put a native library in the client. Rejected.

The wire, the file and the hash therefore use the same bytes. With reference data, `ruthven bench` reports 9.3 bytes per
row, and 11.5 for 20 million rows with a million instruments.

## Exports

A row-at-a-time Parquet library encodes on one thread, so `risk.export` writes the format itself: plain pages, no
compression, one row group per chunk. No library was timed. `benchmarks/cuts/compare_exports.py`, quiet machine, 5
alternating runs:

| | Running JVM, ms | DuckDB 1.5.1 `COPY`, ms | Whole command, ms | Size, ours / DuckDB |
| --- | --- | --- | --- | --- |
| CSV | 93 to 115 | 128 to 152 | 813 to 925 | 106 / 118 MB |
| Parquet | 122 to 161 | 235 to 329 | 960 to 1,095 | 116 / 47 MB |

The encoders beat `COPY`. The command does not: it also starts a JVM, verifies the cut, runs code that is not yet
compiled, and calls `fsync`. Dictionary pages would narrow the difference in size and were not tried.
