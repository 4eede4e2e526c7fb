# Log storage

**Problem.** An acknowledgement waits for one or two log syncs, so the sync is most of the 1 ms budget. Recovery must also
tell a torn write, which all voters can have at once, from corruption, which counts against the f damaged disks.

## Sync method

`experiments/log-sync`: three threads, each appending 4 KiB to its own zero-filled file on one ext4 virtio disk. Ranges
in microseconds over 18 rounds on an idle 32-core machine, and over 3 rounds on one busy with builds.

| Method | Idle p50 | Idle p99 | Busy p50 | Busy p99 |
| --- | --- | --- | --- | --- |
| Buffered, `fdatasync` | 232-298 | 410-560 | 564-690 | 3138-3854 |
| Buffered, `O_DSYNC` | 211-297 | 376-580 | 677-796 | 3745-4655 |
| Direct, `fdatasync` | 189-282 | 355-585 | 475-621 | 2824-3447 |
| Direct, `O_DSYNC` | 198-307 | 370-620 | 370-512 | 1911-3062 |

The busy run came first, and I expected to adopt `O_DSYNC`. On the idle machine the advantage is gone. The likely reason:
the device reports no FUA, so the kernel sends a write and a flush either way. Direct I/O with `fdatasync` stays, because
it needs one kind of file handle and no page cache. Measure `O_DSYNC` again on a device with FUA.

## Format

These were decided by reasoning, not measured.

- **Pad each batch to a block** instead of rewriting the partial last block. A rewrite exposes confirmed entries to a torn
  write. The cost is 4 KiB per sync, so a trickle of single fills fills the log fastest per fill; checkpoints are
  therefore also triggered by log bytes.
- **A header in every block** instead of one per record. After a bad record a record-framed log has to search for the next
  one, and client data can imitate it. Here any valid later block names its batch's first block, which answers "was the bad
  batch synced?" without a separate commit record and its second sync. It costs 36 bytes in 4,096.
- **Truncation is a batch**, so it needs no file operation and shares a sync with the entries that follow.
- **Spares carry their final name.** The sequence number in each block invalidates recycled contents, so recycling is a
  rename and a rollover is nothing at all.
- **Two copies per hard state slot.** With plain alternating slots, a flipped bit in the newer one looks like a torn write and
  silently reverts a vote.

## What the crash property test found

It crashes between any two file operations, also during recovery, and compares with a list model. All the example-based tests
passed with these bugs present.

1. Recovery recycled the segments that a reset had superseded before it synced the reset. Kill, restart and a power loss
   during recovery left an empty log without the damaged flag. Recovery now syncs what it reads before it acts on it.
2. A reset to an index below the old end was treated as a truncation of an empty extent index.

My first guess for failure 1 was wrong but exposed a third bug: a crash in mid-compaction can leave a first segment whose
base a later batch truncates, which recovery would have called corruption.

Jazzer, altering block headers under valid checksums, found a fourth in 1,480 runs: a block that carries a future sequence
number becomes valid when its file is recycled under that number. Copying a running replica's directory can produce such a
file. Segments that follow a corruption are now deleted instead of recycled.

## Throughput

`benchmarks/run-java benchmarks/log/LogThroughput.java`, one log on an idle machine, one run: 843 MB/s durable into new segments,
905 and 952 MB/s once they are recycled.
