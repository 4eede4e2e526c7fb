# A smaller, faster ID index that loads in the background

This continues [deduplication.md](deduplication.md). Unless stated, figures are single runs of
`benchmarks/history` on an idle 32-core machine, with every answer checked. Old and new were not timed alternately.

## Problems

1. A billion IDs took 9.7 bytes each with the replica's fixed memory, against a target of 8.
2. One thread loaded the index before the replica could vote: 2.1 s at 50 million IDs, and 14.3 s without index files.
3. Deduplication and the append took 118 to 147 ns of the sequencer, whose whole budget with counter IDs is 125.

## Memory

At a billion IDs an entry had 22 fingerprint bits and a 24-bit block number, plus 4 bits of directory. That is close to
the information in it, so a better code cannot gain much: one of the two fields has to shrink. The first four rows are
calculations.

| Option | B/ID | Cost |
| --- | --- | --- |
| Elias-Fano or quotient coding, bit-packed | 5.5 | No Bloom filter, so a second cache miss for every probe; merges cannot copy bytes |
| 16 fingerprint bits | 5.5 | 64 times the false positives: 57 blocking reads a second on each follower at peak |
| A pointer to 8 blocks and 19 fingerprint bits | 5.5 | 8 times the false positives, and 32 KiB to read and scan per retry |
| A filter only, with one merged index on disk | 3.3 | Merges rewrite gigabytes beside the log's sync |
| **A 10-bit pointer to the run in the index file** (chosen) | 4.7 measured | A second read per retry |

The index files already held every entry in sorted order, so the disk use is unchanged. Fences, 8 bytes per 511 entries,
find the file block. Retries are 1% of the traffic and so decide the p99; therefore the table keeps block pointers up to
134 million entries, where they cost 270 MB at most.

| IDs (`-Dids=MINIMAL -Dretries=1`, files on tmpfs, busy machine) | 250 M | 500 M | 750 M | 1,000 M |
| --- | --- | --- | --- | --- |
| Index with memtables, B/ID (before: 6.68 at a billion) | 5.09 | 4.81 | 4.94 | 4.72 |
| Resident, with the replica's JVM options and history cache | 10.04 | 7.23 | 6.56 | 5.94 |

There were 1,780 false positives; theory gives 1,776. `bench --scenario full-day --replicas 1 --ids long --fills 145000000
--duration 10s` at c0f67ce crossed the change of pointers with 64-character IDs: the p99 was 2.03 ms before and 2.16 after.
It ended with 3.76 GB resident at 154 million IDs, about 1 GB of it table arrays: those that the change frees are kept for
later growth. A similar run on a busy machine had 0.75 GB of other large arrays, 0.5 GB of young generation, 0.5 GB of
collector tables and 0.2 GB of `malloc` heap; its old generation grew by 0.4 bytes per ID.

## Loading

Exact lookups from a merged file during the load were rejected on paper. Every new fill would need a read, so replaying
8 million commands would read more blocks than loading a billion IDs does (2 million). A persisted image of the packed
table would save less than half of the bytes, and exceed 70 bytes of disk per fill while it is rewritten.

A vote needs no index, though. The load now runs behind the same flag that pauses apply for a slow merge.

| Seconds | IDs | Until the replica may vote | Until loaded | Without index files |
| --- | --- | --- | --- | --- |
| One thread (a0ab966) | 50 M | 2.08 | 2.08 | 14.3 |
| Eight fingerprint ranges (435a8e9) | 99 M | 0.96 | 0.96 | 3.9 |
| In the background (c0f67ce) | 50 M | 0.01 | 0.59 | 2.8 |

The time until a replica serves still grows, by about 1 s per 100 million IDs. A billion took 26 s, and 34 s without index
files, on a machine with more runnable threads than cores. Rebuilding each index file as its segment arrives from a peer
would save at most 4 s at 100 million IDs, and was not built.

## Sequencer time

Nanoseconds per fill, with 1% retries of a uniformly chosen fill. Ranges cover the last three quarters of a run. The old
code treated counter IDs like any other.

| | Probe of new keys | Retries | Append | Sequencer | Probe of old keys (workers) | Merger | Readers |
| --- | --- | --- | --- | --- | --- | --- | --- |
| UUIDs, a0ab966 | 29 to 33 | 37 to 60 | 49 to 55 | 118 to 147 | 101 to 122 | 112 | 427 |
| UUIDs, 435a8e9 | 35 to 37 | 25 to 31 | 52 to 55 | 112 to 123 | 123 to 137 | 112 | 353 |
| UUIDs, c0f67ce | 25 to 26 | 21 to 23 | 39 to 40 | 86 to 88 | 84 to 93 | 82 | 253 |
| Counters, c0f67ce | 10 to 11 | 19 | 30 to 31 | 59 to 61 | 31 to 36 | 7 | 251 |

Little changed on the sequencer between 435a8e9 and c0f67ce, and the first of those runs was twice as long, so most of that
difference is the machine's. The figures below are from a busy machine, on which everything took about twice as long.

- **Counter ranges.** A high-water mark per source is wrong for late IDs, and an unbounded map of prefixes is open to abuse.
  Instead the hash itself carries the last four digits, so the port still passes one `long`. The first version gained
  little on the sequencer (probe 42 against 48 ns, append 74 against 88), although the merger's time fell from 100 to 13.
  Each retry scanned all ranges of its series, three times. Ascending ranges with interpolation, and a shortcut for the
  counter after the last one probed, brought the probe to 22 and the append to 53. They were not measured separately.
- **Opening a file per read** was believed to cost a few percent. With direct I/O the JDK calls `fstatfs`, and opening and
  closing were 28% of the readers' samples. Handles are now pooled. A read still takes about 30 us of CPU in the kernel of
  this virtual machine, so 1% retries at 8 million fills/s need two cores and 80,000 reads a second.
- **Wake-ups** cost the sequencer 10 to 20 us each. It no longer wakes a reader while three are busy, and wakes the writer
  once per 512 KiB. These were not measured alone.
- **Branch-free buckets of four slots in the memtable gained nothing.** Interleaved batches in one process took 16 + 10 +
  22 ns for prefetch, probe and insert with linear probing, and 19 + 11 + 24 with buckets. Reverted.
- **A copy of the array length in each chunk** took a probe of 82 million old keys from 106 to 100 ns, measured the same way.
