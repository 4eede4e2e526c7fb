# A trading day on separate machines

**Question.** Does a whole day work at 100 million rows when no two processes share a disk, and which step is the slowest? It needs 3 voters, 6 shard servers
and an operator's machine; all virtual, with 8 cores and TLS. `benchmarks/sharding/trading_day.py`, one run, near commit 947ad8e6.

The book has 10 million accounts and 400,000 instruments. After the restore a new cut had the rows of the last one before it, and the end-of-day cut its bytes.

| Step | Seconds | The operator's CPU-seconds | MB |
| --- | --- | --- | --- |
| `load instruments`; `load accounts` with an attribute | 6.7; 44 | 6; 49 | 7; 362 |
| `load positions`, from 8 files | 66 | 178 | 2,832 |
| A whole cut to one machine | 4.9 | 14 | 1,292 |
| `load fills`, 25 million in three files | 22 | 73 | 1,135 |
| A split of 1.4 million holders | 9.4 | 4 | |
| **`eod --slices --formats parquet`, in one process** | **365** | 1,051 | 19,973 |
| Extracts of 100 members | 85 | 317 | 7,517 |
| `backup` | 42 | 42 | 6,222 |
| Every disk is lost; all nine machines fetch the backup from one | 84 | | |
| `restore`: a voter; a shard server | 13 to 18; 5 to 17 | | 2,749; 1,804 |
| The first cut after the start; the end-of-day cut | 11; 17 | 25; 25 | |

- **`eod` is the slowest step, and about 250 s of it are the archive of the closed date**: 111 million lines at 445,000 a second, nearly all of them opening positions.
  That is the first day only, but `--slices` does not divide it.
- The first load would take 9 minutes at 500 million rows if it grows with its data, against a target of 10. That is an extrapolation; accounts load on one core.
- A cluster ID of my own choice was refused by every `restore`, as intended: only an ID that a restore of this backup has printed fits its slice map.

## Two sizes

The same day with a quarter of the rows, accounts, fills and holders, on ten other machines at commit d97dabb6. Its cuts were equal after the restore too. Four times the data:

| Step, s | 25 million rows | 100 million | Ratio |
| --- | --- | --- | --- |
| Instruments; accounts | 2.0; 10.6 | 6.7; 44 | 3.4; 4.2 |
| Positions | 14.7 | 66 | 4.5 |
| A whole cut | 2.2 | 4.9 | 2.2 |
| Fills | 7.3 | 22 | 3.0 |
| The split | 3.0 | 9.4 | 3.1 |
| `eod` | 70 | 365 | 5.2 |
| Extracts | 17 | 85 | 5.0 |
| `backup`; fetching it | 15; 25 to 30 | 42; 84 | 2.9; 3.1 |
| `restore`: a voter; a shard server | 3.7; 2.4 | 13 to 18; 5 to 17 | 4.2; 4.6 |
| The first cut afterwards; the end-of-day cut | 3.2; 6.1 | 11; 17 | 3.4; 2.8 |

The operator's CPU time grew 4.0 times for the positions, 4.1 for `eod` and 5.0 for the extracts, whose files grew 4.2 times.
The two runs had different machines, whose speeds differ by up to a factor of 2, so ratios up to 5.2 do not show growth beyond the data, nor do they exclude it.
