# Power loss with shard servers

Real processes lost power together, with shard servers and without. No fill, cut, archive or backup was lost or wrong, and nothing was changed.

An `LD_PRELOAD` library journals each file change. At a random call of one process all are killed, and a random subset of the unsynced sectors, sizes and names is reverted on every disk.
That also interrupts restarts, `eod`, `backup` and `history delete`, and some rounds replace one server's disk by an empty one. Clusters had 4 slices, and a slice checkpoint every 4,000 commands.

| Servers | Power losses | Process crashes | Fills | Cuts compared | Ends of day, backups, deletions | Reverted sectors, names |
| --- | --- | --- | --- | --- | --- | --- |
| 3 voters, 3 shard servers | 100 | 24 | 2.8 million | 225 | 6, 5, 6 | 55,227, 131 |
| 3 voters, 4 shard servers | 26 | 4 | 0.7 million | 63 | 2, 1, 2 | 5,577, 42 |
| 3 voters | 50 | 10 | 1.3 million | 157 | 1, 5, 1 | 47,919, 52 |

After each round all slices had three serving copies, and neither the stable position nor the start of the history had fallen.

**The first negative control passed.** With every sync of a slice file ignored, the servers repaired themselves from the history and logged only warnings. The check now refuses the warning about an unusable
slice file, and the control fails in its first round. The logs of the first run above have no such warning.
