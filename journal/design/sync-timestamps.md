# A third disk request in every sync

## Problem

A steady fill took 791 µs at the median, of which the commit took 490, with a sync of 200. A profile of the log writer showed
`sync_inode_metadata` in half of the time of `fdatasync`, although a log segment is preallocated and written.

After each sync the writer checked with `stat` that its segment had not been deleted. Since Linux 6.13, reading a file's
timestamps makes its next write take a fine-grained one. So every write dirtied the inode, and this machine's ext4 wrote it at
the next sync. Without the `stat`, that happens once per timer tick.

## Options

3,000 direct 4 KiB writes with `fdatasync` from C, interleaved, on a shared machine:

| After each sync | p50, µs | Waits per sync |
| --- | --- | --- |
| Nothing | 95 | 2.03 |
| `stat` | 143 | 2.99 |
| `access`: chosen, as `File.canRead` | 96 | 2.04 |
| `statx` for the inode number alone; needs a native call | 97 | 2.03 |
| Nothing, and `O_DSYNC` instead of `fdatasync` | 98 | 2.04 |

Switched every 250 ms within one run of the main job, `access` lowered the p50 from 757 to 649 µs, and the p99 of a period from 1,298 to 1,143.

## What else was tried for steady traffic

The same method, with the probe (`experiments/latency-probe`). Changes in µs:

| Change | p50 | p99 |
| --- | --- | --- |
| Entries twice as often; half as often | +13; +50 | +50; +40 |
| One socket read per iteration instead of 3, in two runs | +10, +7 | +47, +34 |
| No yield while polling | -12 | -29 |
| Smaller apply steps on the leader; on followers | 0; +9 | +3; +27 |

None was kept. The yield lets a woken worker run on a polling thread's core.

## Distance from the roofline

| Mean µs, half of the periods still with `stat` | Pacing | To the leader | Admission | Batching | Commit | Apply | Back | Reply | Total |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Fills near the median | 50 | 42 | 38 | 27 | 443 | 20 | 35 | 60 | 723 |
| Near p99 | 182 | 75 | 122 | 42 | 754 | 44 | 94 | 96 | 1,417 |

Three writers alone take [357 and 690 µs](fill-latency.md#roofline) on such a disk, which serves one request at a time. The commit is
therefore near its limit. A p99 under 1 ms would leave about 300 µs for all other stages, which take 650.
