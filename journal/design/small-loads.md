# Reference data for small inputs

**Problem.** `load accounts` of one row took 30 s on a cluster of 50 million accounts, because it streamed all of them first. `load fills` by name,
`load marks` and the Kafka consumer did the same with a whole table, and the FIX gateway fetched both tables every 5 s.

| Option | Outcome |
| --- | --- |
| Collect a file's keys, and resolve against only their entries | Rejected: a key that the scan spells differently from the parser (`1000.0`, a translated value) would be unknown, and would skip the currency check |
| One lookup per key, always | Rejected: a round trip for each distinct name is slower than a table of 100,000 entries |
| A lookup at each miss, a scan that only predicts the misses, and the whole table after too many | Chosen. A wrong prediction costs time and never changes a result |

One row against 5 million accounts, in seconds with the JVM's start, alternating on a busy machine. The first run after the load also builds the servers' indexes.

| | Whole table | Lookups |
| --- | --- | --- |
| `load accounts`, unsharded | 4.7, 4.6 | 3.3, 0.6, 0.9 |
| `load accounts`, 3 shard servers | 6.6, 9.1 | 2.3, 1.9, 0.8 |
| `load fills` by name, unsharded | 16.9, 16.1 | 1.0, 0.7, 0.6 |
| `load fills` by name, 3 shard servers | 15.1, 15.6 | 1.1, 1.6, 0.7 |

- A key costs a search in every part of the table, so a file of over 10,000 rows loads the table instead.
- The first spelling of a desk needs no list of desks. `FIRST_OF_DESK` returns one account per slice through the desk index, and without a key it shows whether any account exists.
- The FIX gateway predicts account names by a text search. Mapping each batch twice was rejected, because the first pass records each instrument's first exchange.
  For the same reason instruments remain a whole table, which it now fetches only after a change.

**Still a whole table.** `load instruments`; `load positions` of a cut; the FIX gateway's instruments; the Kafka consumer after 32 distinct names;
and all numeric names for a column of IDs without `--exact-ids`.
