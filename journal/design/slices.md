# Storing and rendering a slice

**Problem.** A shard server holds 32 slices at the clearing size, and up to 256 in a small cluster. It must know each slice's summary at
a marker before it renders, and a benchmark of 100 million rows on one machine renders 300 million row copies per cut.

All figures are the CPU time of one thread of an AMD EPYC with 32 cores at a load average of 22 to 27, so memory was contended and
differences under 10% mean little. `benchmarks/cuts/SliceBenchmark.java` measures them, with 390,000 rows per slice.

## Rendering

The limit is one sequential copy of a row's 9.9 bytes and their SHA-256: **6.9 ns per row**. Five alternating rounds of 12 million rows;
the first, which includes compilation, is left out.

| Variant | ns per row |
| --- | --- |
| The voters' merge of shards, which copies one account's run of about 10 rows at a time | 16.8 to 18.9 |
| Two copies per page, no prefetch | 11.7 to 12.3 |
| Also loading each cache line of 2 pages ahead | 10.0 to 11.2 |
| **Of 8 pages (chosen)** | **9.7 to 10.7** |
| Of 8 pages, without the column of offsets | 9.6 to 10.6 |
| Only the first line of each column, for 8; 32 pages | 9.7 to 10.6; 10.1 to 10.5 |

A slice has one table, so nothing needs merging, and only a page's first row may have to be encoded again. That gained the most. I expected
the 8 cache lines of offsets, of which a render needs two, to matter; leaving them out gained nothing measurable.

The result is 1.5 times the limit: 3 core-seconds for 300 million rows, or 0.1 s on 32 cores. What remains is the latency of a random
page every 180 rows, which Java cannot overlap with the hash because it has no prefetch instruction, and the write to the pooled buffer.
The first render costs 14 to 21 ns, for the page faults of that pool, unless `PartPool.reserveSlabs` has run.
A later cut allocates 0.14 bytes per row: the snapshot's list of pages, and a future per part.

Reusing unchanged row parts was not tried. A part is 16,384 rows by count, so one new row shifts all later ones, and at a million fills
per second nearly every part changes anyway.

## Rows

The table is the voters' `PositionTable`.

| Subject | Chosen | Rejected, by estimate |
| --- | --- | --- |
| Batches | Each slice buffers 64 deltas, and applies them when full or when read | Applying each feed page at once: 2 ms of a million fills per second are 8 deltas per slice, too few to overlap cache misses |
| Scales | 14 bits of the row's date word, of which the first date needs only 18 | A map by instrument in each slice: one more cache miss per delta, and up to 16 bytes per row |
| Index by instrument | None | 8 bytes per row, plus a head per instrument in each of 256 slices. Its removal of one row takes time in proportion to all holders, and the feed removes rows one at a time |
| Summary | In the table, from the row as decoded before and after each store, also on voters | From the delta: cheaper, but it would repeat the voters' computation and miss a wrong store |

An update costs 0.5 to 0.9 µs, or 0.8 to 1.3 while a snapshot is open, and a new row 2.2 µs. The profile shows cache misses of the
lookup; the two digest terms are about 2% of the samples. Three copies of a million fills per second therefore take about 2 cores
of a cluster, and I did not tune this. On a voter's table of 2 million rows, three alternating runs gave 317 to 422 ns per delta
without the summary and 302 to 474 with it; the noise hides the difference. A row takes 41 bytes. Recomputing a summary takes 41 to 50 ns per row, accounts included.

## Accounts, instruments and marks

A slice stores its accounts only as the parts of a cut, with 2 bytes of length per entry: 26 bytes per account, against 55 in a voter's
`PackedMap`, and nothing to encode at a marker. A change rewrites a part of about 50 KB, so changes are buffered and merged when they
reach a quarter of the stored bytes, or at a marker. A load costs 0.6 to 1.9 µs per account. A render hashes only new parts.

Voters keep their `PackedMap`s, and derive the same sections from the difference to the previous cut's map, which skips shared subtrees.
Marks are copied from their chunks without decoding, and a part with the same bytes as before keeps its hash.
Milliseconds for 2 million each of instruments, marks and accounts, and no rows:

| Cut | Format 1 | Format 2 |
| --- | --- | --- |
| The first, in a cold JVM | 2,269, divided among the workers | 2,248, nearly all on one worker |
| No change | 2.2 to 3.6 | 2.1 to 3.5 |
| One instrument and one account changed | 631 to 2,994 | 2.5 to 14 |
| All marks changed | 128 to 719, divided | 50 to 90, on one worker |

The serial first encoding is the open cost. A replica's warm-up renders pay it after a start, but not after a later bulk load.

## Terms

`GetPiecePart` first named only a position, on the assumption that the layout request had checked the term. A client may ask another
copy for a part, or the same one after a rollback, so both requests now carry the watermark.
