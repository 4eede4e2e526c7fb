# Seven years in the soak benchmark

One run of `benchmarks/soak/run --dates 1800 --sample-interval 600`: three replicas, 21,000 live rows, a 512 MB heap and
default retention, on a machine that was busy with other work. Times are therefore rough; sizes are not.

| Date | Cut, kB | Checkpoint, kB | Live heap, MB | Summary, B | Restart, s | Disk replacement, s | Backup, s | Disk, MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2 | 163 | 180 | 180 | 1,885 | 1.8 | 1.8 | 0.7 | 136 |
| 600 | 174 | 290 | 259 | 7,033 | 2.0 | 51 | 9.2 | 594 |
| 1,200 | 175 | 372 | 264 | 15,354 | 2.8 | 2.5 | 12.5 | 1,139 |
| 1,800 | 175 | 409 | 265 | 10,304 | 1.9 | 1.9 | 6.1 | 1,573 |

- Retirement keeps the cut at 1.07 times its first size.
- Two earlier runs ran out of memory. The heap's growth looked like a leak, but was the history cache filling its 256 MB,
  and an index rebuild took eight memtables. Both are now limited by the heap's size.
- The checkpoint still grows, by about 130 bytes a date, because it lists the retained files.
- The replacement at date 600 misses its target. The log still reached back to its first entry, so the empty voter replayed
  600 dates instead of downloading a checkpoint. Preferring the checkpoint beyond some distance is untried.
- Each backup copied 600 new dates, so those times say nothing about a daily one.

The run with 2 million rows, and replacement and backup with 20 GB of closed history, are still to be done.
