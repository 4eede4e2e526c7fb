# Columns that a loader does not read

**Problem.** The loaders of 0.1.0 ignored unknown columns. A broker's file with unsigned quantities and the side under
`Trade Type` loaded with status 0, and every sale became a purchase. Currencies, cancel flags and strikes could be lost in
the same way.

The options were compared on paper; only the last was built.

| Option | Assessment |
| --- | --- |
| Refuse every unknown column | Safe at first. Brokers export dozens, so users would add a blanket override, and then nothing is checked |
| More header aliases | Needed, but the next broker has another header |
| Use any column that holds sides | Books the aggressor's or the counterparty's side as ours |
| Use known headers; refuse other columns by their values | Chosen |

**Rules that followed.** A column is refused only if it would change the row: `sell` beside a negative quantity passes. `S` is
also a ticker and a venue code, and `ALL` a ticker and a currency, so a short value counts only if most of its column is of the
same kind. That needs a second pass, which runs only when such a value occurs, once for all segments. Generic headers (`Action`,
`Type`) are used only if their first value is a side, because `Action` is also our column for cancels. The checks are attached in
`CsvLoadCommand` from the columns that a parser asked for, so a new loader cannot forget them.

**A wrong first version** accepted any side under a generic header. Rereading it showed that `Type` = `S` (stock) would have been
booked as a sale, and that `Side` = `Short` beside `Buy` is a purchase. Generic headers now need a whole word, and a long or short side
is checked against the other columns.

**Cases without a clean answer.**

- `1,500` unquoted before an empty last column looks exactly like a row with a trailing comma, which some exporters write on
  every row. Such a row is accepted if the last column is required, or if all rows have the extra field and one of them cannot
  contain a split number.
- `110'160` is 110,160 in Zurich and 110.5 in Chicago. Evidence from other rows does not settle it, since a Swiss bank can hold
  Treasuries. Quantities and cash accept it; prices never do, unless the digits exceed 63/64.
- A number under `instrument_id` can be another instrument's symbol (Shenzhen, Tokyo). The first version of the check fetched
  both whole tables for every load, which a file of IDs never needed before. `Query.Lookup` now returns only the entries with
  numeric names.
- A fill that is booked, cancelled and booked again under one ID is a duplicate to the cluster, and so is every row of a
  reloaded file. Tracking all IDs would end constant memory, so the loader reads its spool again only if a result was
  `duplicate` with the reason `cancelled`.

**Cost.** CPU seconds of `load fills` for 3 million duplicate rows against one replica, in alternating runs on a busy machine. Wall
times were 3.5 to 7.6 s and did not separate the versions.

| File | 0.1.0 | First version | Final |
| --- | --- | --- | --- |
| Seven columns, IDs | 10.6 to 14.5 | 12.8 to 13.6 | 11.3 to 15.1 |
| Symbols, side, currency, two ignored text columns | 15.4 to 17.5 | 22.6 to 22.7 | 17.7 to 19.2 |

The first version compiled a regular expression per currency value. That was removed together with a conversion to lower case per
name and per repeated ignored value; the three were not measured apart. 0.1.0 does not read the currency at all.

**Not detected.** Sides coded as digits under a header that does not suggest a side, and a cancel whose quantity is less than
its fill's. `unsigned-files.md` replaces the rule for sides, and `load-speed.md` the costs.
