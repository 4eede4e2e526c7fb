# Inventory of collections, messages, deletions and overwrites

**Method.** A search of the main sources listed the fields of collection type in the replica, the client and the FIX
gateway, and in all product modules the calls that delete, rename, truncate or write a file. Entries whose bound or guard was not
evident from their class were traced to it. The search does not see primitive arrays or local variables; messages were
taken from the list of queries.

## Found and fixed

| Finding | Now |
| --- | --- |
| Each of a burst of checkpoint commands pinned a snapshot | Admission waits while 2 are unwritten; any replica pauses apply at 4. Only pausing would have let one administrator delay all fills |
| A marks upload could repeat instruments under new chunk indexes | At most 2 marks per instrument, in each of 16 uploads |
| 256 account reads per connection could each hold a copy of a large account | 500,000 rows in total, until the output budget counts them. Streaming would pin a snapshot per reader instead |
| Files, cuts of closed dates, retired IDs, archived files | See [file-list.md](file-list.md) |
| `risk var --output` could replace its own price history, and any output the configuration | One check for all commands, in place of two special cases |
| Two threads watched one heap limit, because one blocked for the collection | One monitor, which starts a collection and polls its future |

## Collections and messages

| Bound | What it covers |
| --- | --- |
| Voters, threads or settings | Peer tables, joins, loops, routes, principals, pools of buffers |
| 1 MiB of requests for each of `max_connections` | Submissions, read barriers, read indexes, stream waiters, fragments in progress |
| A fixed count | Handshakes, clients (4,096) and their results, pending amendments, checksum reports, loaded marks, scans, cuts and rebuilds in progress, catalog blocks, FIX reports |
| A fixed size | Proposals, send windows, log and history caches, cached cuts, unsent responses, downloads |
| The last checkpoints | Log extents and terms, recent cuts and marks names, unconfirmed checksums |
| Open dates, then `memory_full` | ID index, hot segments, statistics per date and source, and so the summary |
| The live book, then `memory_full` | Rows, accounts, instruments, expiries |
| Pages or fragments | Tables, cuts, history, changes, log entries; the file listing has one entry |

These still grow, with events and not with dates:

| What | Cost | Why it stays |
| --- | --- | --- |
| Term starts | About 8 bytes per election that commits a command | A client's watermark may be of any age |
| Splits, also reversed ones | One booking each; a reader of their table holds a list of references | Old marks and price histories need them |
| Retired IDs that are not consecutive | Up to 12 bytes each | An ID is never reused |
| Resets of log time, principals that booked for another source | Tens of bytes each | Each takes an operator's action |
| Names of cold files that are missing | Until each is fetched | They are the work queue of a replaced disk |

A checkpoint also lists the data directories on a background thread, and `backup` holds the name of every file.

## Deletions

| Files | Guard |
| --- | --- |
| History and old checkpoints, local or archived | A logged command, reflected in a durable checkpoint whose file list is readable |
| Superseded checkpoints, catalogs and file lists | One checkpoint later |
| Log segments | Covered by a durable checkpoint; Raft truncates only uncommitted entries |
| Index files, checksum tables, scratch files, an incomplete installation | Recomputed or downloaded again |
| Files of a backup or restore in progress | The target is refused unless it is new or marked as interrupted |
| Backlog files of the FIX gateway | After their reports are processed |
| Reports of `risk watch` | Only its own name patterns, and only with a limit set |
| Temporary files, locks and markers | Named by the process that made them |

## Overwrites

| Files | Guard |
| --- | --- |
| Sealed files | A rename, after the whole file matches its expected checksum; or a replay that writes the same bytes |
| Hard state, recycled log segments | Two alternating copies; only compacted segments |
| Extracts and fill archives | Never those of another date, cut or cluster; see [end-of-day-safety.md](end-of-day-safety.md) |
| Credentials, configuration, FIX session state | An atomic rename of the updated contents |
| A file that the user names as an output | Replaced atomically, unless it is another argument of the command |
