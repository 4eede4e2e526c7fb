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

## After the fixes

[file-list.md](file-list.md) has the causes, and [docs/longevity.md](../../docs/longevity.md) the current figures. At date 1,800:

| Build | Checkpoint, 21,000 rows | Checkpoint, 2.1 million rows | Restart, against 20 dates |
| --- | --- | --- | --- |
| Before | 409 kB | 21.9 MB, from 17.0 | |
| File list, earlier eviction, merged retired IDs | 241 kB | | 1.78 s against 1.43 |
| Also one date for closed rows, and a shorter log | 208 kB | 17.8 MB | 1.59 s against 1.61 |

A replacement took a median of 1.96 s against 1.69 s in that last comparison, and 1.41 against 1.38 s in the one before. The
new voter fetches cold files while it catches up, which may be the difference; seven runs do not separate it from noise.

**The large run is abridged.** A date took 3.8 s with its extract and 1.1 s without, so 1,800 would have taken two hours.
Unsampled dates now log the same commands and write no files. Their pinned checkpoints would have taken 32 GB on each replica,
and a released end-of-day cut frees its checkpoint only with its history, so the run deletes history too. The run with 21,000 rows has
neither shortcut.

**Not run: a billion IDs.** One replica needs 63 GB, and 45 were available. From 648 million IDs and the marginal 5.5 bytes,
a billion would take 7.7 bytes each; that is an extrapolation. The latency ratio of that run, 0.28, only shows that the machine
was busier in its first minute. At 134 million on a quiet machine it was 0.97. Three replicas on one 24 GB disk ended at 122
million fills with `disk_full`, as they should, so disk use is from one replica.
