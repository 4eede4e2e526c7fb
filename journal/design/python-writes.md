# Writes from Python

## Problem

Python could not write. JSON over HTTP costs a replica 40 to 60 µs per fill, and the goal was 250,000 fills/s from one process, with the rules of
`load fills` (sides, names, groups, units) written once, and a table that applies only if every value is valid.

## Options

`experiments/python-writes/compare.py` on an idle 32-core machine, three local voters, 500,000 fills with UUIDs and execution times, three runs each:

| Option | Thousand fills/s | Python CPU per fill |
| --- | --- | --- |
| JSON, 1,024 fills per request | 21, 28, 35 | 15 to 19 µs |
| The wire protocol, encoded with NumPy; no validation, names, amendments, TLS or failover | 1,282, 1,370, 1,400 | 0.7 µs |
| Columns of text over HTTP, first version | 104, 131, 133 | 0.8 µs |

The wire protocol is the limit, and three times as fast as what was kept. It lost because Python would need its own copy of the field rules, the command
encodings, the handshake and the routing. With columns, Python only casts each Arrow column to strings, and `FillParser` reads them like a CSV row.
Arrow IPC was not tried: its Java library needs `java.nio` opened in every replica.

## From 130,000 to 400,000

`clients/python/benchmarks/measure-writes` on the same machine, thousand fills/s in three calls of a new cluster. Each call ends with a check of the sum of quantities.

| Version | Unsharded, IDs | Names | Sharded, IDs | Names |
| --- | --- | --- | --- | --- |
| Dry runs on three voters; 500,000 rows | 92, 127, 121 | 88, 100, 101 | 92, 115, 122 | 63, 71, 72 |
| Numbered attempts; 1,000,000 rows from here on | 203, 244, 242 | 159, 163, 163 | 203, 235, 231 | 76, 89, 93 |
| The dry run returns the encoded commands (kept) | 289, 393, 384 | 286, 336, 359 | 296, 402, 405 | 168, 201, 219 |

The wrong guess was that parsing limited the first version, so the dry runs were spread first, for about 15% on a busy machine. A profile showed 1.1 µs per parse,
out of 8. The rest was waiting: an HTTP client could not count its attempts, so the leader committed each 128 commands before it admitted the next.

What remains is about 1 µs per fill for the check, which Python's casts bound, and then 1.5 µs for the ordered requests, whose submissions do not overlap.
Account names in a sharded cluster missed the goal, which I put down to the marker that each 3,500 bytes of names take in the log; see below.

## Decisions

- **Floats.** A float64 is accepted if its shortest decimal has at most 15 digits. That takes what `read_csv` produces, and refuses `0.1 + 0.2`. float32 is refused by type: 1234.5601 looks like 1234.56.
- **Nulls.** JSON ignores a null `side`. In a frame that would book a sale as a purchase, so a null is an empty cell.
- **A name that has moved.** A long table is resolved once, so its retries have the same bytes. If it is submitted again after a name has moved, the row is a `conflict`, where a short table gets `unknown`.

## Names on a sharded cluster

The markers were not the cost. Each shard server hashed and sorted a marker's 500 keys, and built a set of them, once for each of its 256 slices. It now does so once per marker, and Python
runs six dry runs at once instead of three. The two changes were not measured apart. Thousand fills/s in three calls of a new cluster, in alternating runs on 32 idle cores:

| Version | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| b4dbc5e2 | 152, 219, 214 | 170, 225, 226 | 169, 204, 206 |
| b825009c | 253, 369, 394 | 228, 333, 327 | 244, 342, 354 |

The first call of a new cluster still misses the target in two runs of three.
