# A second packed table for the ID index

This continues [id-index-at-scale.md](id-index-at-scale.md).

## Problem

Each merge of a memtable, 2 million IDs, copied the whole packed table: 4.7 GB at a billion IDs. The earlier figure for a replica
was 2 million fills/s there, and half of that at two billion.

## Design

From 537 million IDs, memtables go to a *recent* table, which is merged into the *main* one when it has sqrt(2 x memtable x main)
entries: 65 million at a billion. While that runs, the old recent table stays readable and a new one receives the memtables. The
steps of both merges alternate on the one worker, so the sequencer never waits for the large merge to end. A smaller index is
unchanged, and so are the files.

## Measurements

`benchmarks/history/IndexBenchmark.java` inserts into the index alone at the highest rate. One run each, on a 32-core machine with
a load average of 50 to 90, so cache misses took several times as long as on an idle one. The first two columns ran at the same time, and
the third overlapped the end of the first. Each cell covers 250 million IDs: CPU ns of the merger per ID, and million IDs/s.

| Up to, million IDs | One table | Recent table with block pointers | **With run pointers** (chosen) |
| --- | --- | --- | --- |
| 500, the same code | 126; 6.5 | 125; 6.4 | 126; 6.1 |
| 750 | 204; 4.2 | 185; 5.0 | 127; 6.9 |
| 1,000 | 187; 4.5 | 191; 4.9 | 100; 8.7 |
| 1,250 | 290; 3.0 | 236; 4.0 | 120; 7.5 |
| 1,500 | 265; 3.2 | Stopped | 148; 6.2 |
| 1,750 | 298; 2.7 | | 121; 7.5 |

The buckets double at 537 and 1,074 million, which re-encodes the table. One table reaches more than the earlier 2 million/s here
because a backlog lets a merge take up to three memtables, and nothing is paced. No replica ran at these sizes.

The costs from a billion IDs on: 4.9 to 5.1 bytes per ID instead of 4.8 to 5.0, and a probe of a new key, which runs on workers,
took 300 to 630 ns instead of 270 to 380, depending on whether two or three tables existed. `getMemoryBytes` omits the free arrays
that wait for the recent table to grow again, about 0.3 GB at a billion.

## What did not work

- **Block pointers in the recent table**, which I wanted for the one-read retry of a recent fill. They gained nearly nothing up to
  a billion IDs. Half of the merger's samples were in `Chunk.decodeInto`, which translates each entry's pointer through an array of
  2.4 MB in random order. With run pointers that array has 30 elements.
- **A second table from 67 or 134 million IDs.** With block pointers it was no faster up to a billion (143, 170, 194 and 180 ns against
  143, 120, 186 and 178), and it broke the test of bytes per ID. I did not repeat that with run pointers: the merger's time below
  500 million is already that of the chosen design above it, and one table has the cheaper probe.
- **Sealed tables of a fixed size without a main one** were rejected on paper: a probe would miss the cache once per table.

## Status: built, not in the product

The change is `experiments/id-index-tiers/enable.patch`. With it, on a commit shortly before 938a9f1b, seed 318 of `SimulationTest` failed: a `MarksChunk` was
applied under version 1, and its retry after the upgrade got `unknown` with `out_of_order`. The gateway guide allows that answer, because version 1 retains no
results; the reference model does not. The index probably only changed the schedule. Accepting that answer in `ReferenceModel` for every command without a booking that version 1
applied made all 400 seeds pass, but that is a weaker check, so neither was merged. Decide first whether the system can give the first result.
