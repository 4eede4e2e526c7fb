# Retiring expired instruments

## Problem

No row was ever deleted. With options that expire daily, a book of 2 million live rows was projected to reach 19 million
rows in a year, in every cut and checkpoint.

## The command

One booking for all of a day's instruments would be a single position, but it would hold up fills for as long as all of
their rows take. One booking per instrument reuses the path of expiries: a worker plans it, and it takes turns with fills.
Each is complete in itself, because it preserves every account's cash.

A file of expiries used to enter the log whole, ahead of any fill. The leader now keeps at most four such commands
undecided.

## The cash instrument

A table from (currency, scale) to an ID would be more replicated state, and a cluster opened from another's extract would
generate a second instrument beside the imported one. Instead the search starts at the highest ID and takes the first
that is free or already has the expected definition.

## Removal

- Pages. Readers assume that no page is empty. Merging two pages of variable-length rows would need new byte-level code, so
  a page below 32 rows is removed and its rows are inserted again, by the code that every fill uses.
- Instrument indexes. Session threads look them up before a batch is applied, and relied on their never changing. Keeping
  the slots of retired instruments would grow for ever. The slots are reused, and each retirement starts a new generation,
  after which the sequencer resolves older batches again.
- Retired IDs are blocks of 64 bits. With consecutive IDs the checkpoint grows by less than a byte for each, which a test
  asserts. IDs that are 64 or more apart take about 11 bytes each.
