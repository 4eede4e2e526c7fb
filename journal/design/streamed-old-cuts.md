# Old and past cuts without a second table

## On the voters

**Problem.** A rebuild loaded the whole checkpoint into a table of its own, at 66 bytes per row, and was refused from 60 million rows with a heap of 14 GB.

Deltas commute with the base, so the replay now sums them in an empty table, and the checkpoint's rows, which are in key order, stream past that table into
the encoded parts of the cut. A removal is remembered by instrument, and hides the base row. The rebuild needs 12 bytes per row and 66 per *changed* row.

| Option | Why not |
| --- | --- |
| Several passes over ranges of accounts | Each pass replays the whole history |
| The live table minus the later history | The work grows with the age of the cut, and zero rows that were created later cannot be told apart |

The merge runs on one thread. The checkpoint is read twice, once for its catalogs and checksum and once for its rows. Accounts and instruments are still a second copy.

## On shard servers

A retained cut was already rebuilt in batches of temporary copies. A past cut has no marker, so two things were missing: a feed page that ends at its
position, and digests to check the copies against.

- A subscription has a last position. Where a shared chunk of the feed reaches beyond it, the source extracts a shorter one for that subscriber.
- The voters replay to the position for the header anyway, and now log each slice's digest with it. The copies start after that, so no report arrives early.
- Past cuts do not count as the oldest unconfirmed cut. Otherwise one request for last month would have made every restarting copy replay from there.

**Wrong guess.** The first version logged only the row digests, because the replay had them for free, and "two equal copies" seemed enough for the rest.
Seed 13 of the simulator altered an account's name in the feeds of two copies, and they confirmed a wrong cut. The replay now computes the change digests
too. One sum of both per slice keeps the report within a history record.
