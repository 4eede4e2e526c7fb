# The feed of shard servers

A shard server must get the exact rows of its slices from the log, at 1 million fills/s, with a cut's marker on the critical
path, and must replay 110 million records when it starts. The change stream could not serve: it has decimals but no scales or
row dates, no accounts and no digests, and it polls.

All timings are from a 32-core EPYC virtual machine at 2.6 GHz with a load average of 22 to 36 from other work. They vary by
30% between runs, so they show ratios at best. The command is in `benchmarks/feed/README.md`.

## Records

Three things that a table needs were not in the history: the instrument's scales, the zero change that gives a rebooked
trade's row its first date, and `clearOpening`. An opening's offset date was derivable, but only by a rule.

| Option | Cost | Verdict |
| --- | --- | --- |
| The reader keeps the instruments, as the replay of cuts does | 2 million instruments per scan, and a scan can start only at a checkpoint | No parallel scan |
| A second record with the encoded deltas | Doubles every correction and split | |
| An annotation record before the entries, like `EntryAnnotation` | The reader has state, so a scan cannot start at any record | |
| **A trailer in each record** | 1 byte per fill, of 49; about 6 bytes per entry and 2 per change otherwise | Chosen |

A fill's multiplier scale is below 19, so the higher base-19 digits of the same varint hold both scales and a flag. Old records
remain a valid case of one parser. Other bookings append their trailer after the continuation flag, where 0.3.0 stops reading,
so only fills are converted for clients. The trailer stores the row date itself. Deriving it from the booking's type would be
wrong: a split can add changes under an opening position's identity, and those have a plain date.

Session threads encode fill records before they know under which version the batch will apply. A shared flag would race with
the activation and make replicas' histories differ. They always write the new layout, and under an older version the sequencer
encodes the records again. That costs only a cluster that has not yet activated version 4; I did not measure it.

Clients of 0.3.0 have the same protocol version as this release, so a replica cannot tell them apart. History pages therefore omit
the command types of version 4 that are not bookings. The 0.3.0 archive submitted a rebooked fill, a correction, a cancel with a
quantity, an opening, its reversal, a split and a cut to a version 4 cluster. Its `fills export --all-commands` and `changes` of
120,000 positions equalled this release's byte for byte.

The change stream and the replay of past cuts do not use `ChangeExtractor`. Both must read versions 1 to 3, so it would add a path
to each and remove none.

## Sharing work

I first planned a ring for the tail and separate scans for late subscribers. One mechanism does both: a cache of immutable chunks
by start offset, with each bucket's changes contiguous. A writable subscriber takes the chunks at its offset, or causes their
extraction. A scan ends at the next cached chunk or a multiple of 2^18, so subscribers at different offsets align after one scan.
A chunk is dropped once no subscriber is within 2 million positions before it, so at the tail it lives for about one publication.

Sources cut a large command at different records, so a subscriber cannot resume within it at another source. It buffers the
incomplete pages and discards them at a failover. An offset on the wire would save that memory, but the listener would then need
to undo changes or hide them from reads. A command above 16 MiB of changes is scanned again from its start for each further 16 MiB.
That is quadratic, and should be replaced when actions are staged.

Staleness is checked by the source, with one read index per 200 ms for all subscribers, and not by each subscriber as change streams do.
A subscriber's own request would queue behind its pages, and 100 workers would make 400 read indexes a second.

With that interval a paused follower delayed a cut by 754 ms in the simulator, because it feeds two of the three copies of some slices.
A shorter timeout would drop a working source at each pause of its collector, even if no other source works. Instead heartbeats now come every
50 ms, and after 100 ms of silence a subscriber probes another source, and moves only if that one is ahead and its own is still silent.
The delay is 142 ms (`ShardScenarioTest`). The cost is 20 read indexes a second per source instead of 5. It was not timed on real processes.

## Speed

40.6 million positions with UUID identities, 1.98 GB of history, one replica, four scan threads. The limit is the disk: four `dd`
streams with direct reads of 128 KiB took 1.14 s, or 36 million records/s.

| Step | Extraction, ns per fill, best of 15 | Decoding, ns | One subscriber that checks digests | Scan CPU |
| --- | --- | --- | --- | --- |
| Varint deltas, 22.6 bytes | 125, 124, 106 | 31, 33, 29 | 6.4 s, 8.0 s | 13.4 s |
| Fixed-width deltas, 25 bytes | 72, 87, 97 | 2.9, 3.4, 3.5 | | |
| And no second validation of the identity and normal form | 83, 94, 67 | | 4.2 s, 3.1 s, 2.8 s | 10.9, 9.1, 7.7 s |

The fixed width matters most to the subscriber, and three copies decode each change. The profile blamed the validation for a quarter
of the time; removing it gained nothing that this noise shows. It stays out because it is less work.

| Case | Time | Scan CPU |
| --- | --- | --- |
| 6 subscribers, half of the slices each, no decoding | 3.6, 2.6, 3.4 s | 9.2, 6.8, 7.5 s |
| 24 subscribers that start 50 ms apart | 7.2 s | 14.8 s, so under 2 scans instead of 24 |
| 1, 4 and 8 scan threads | 8.8, 2.8, 2.9 s | 6.7, 7.7, 10.2 s |

So catch-up runs at 11 to 16 million records/s, 2.3 to 3.1 times the disk's time, and 110 million records should take 7 to 10 s.
It is bound by CPU: about 55 ns to parse, 30 to 45 to scatter and flatten, and the rest of 165 for reads, checksums and the kernel.
Whether 8 threads reach the disk's limit on an idle machine is not measured.

Tried without gain:

- Finding all varint boundaries from one mask of stop bits: 36 ns instead of 55, alternating in one process. That is a ninth of the total,
  for a second parser of fills.
- False sharing between scanners, which I suspected because the replica took twice the time of the isolated loop. One thread is no cheaper per record.
- Reusing the two buffers in which a page is assembled: 2.7 and 3.0 s of CPU on the connection loops, against 2.8 and 3.0.

From an acknowledgement to the subscriber, with three replicas and six subscribers, in ms:

| Fills/s | Fill p50, p99 | Marker p50, p99 |
| --- | --- | --- |
| 2,000 | 1.4, 4.5 | 2.3, 7.8 |
| 200,000, cold JVMs | 2.5, 42 | 5.6, 39 |
| 500,000 | 2.8, 17 | 4.1, 16 |

A marker skips the 2 ms interval and is still slower than a fill. These clusters were unsharded, so each marker also started a
render on the source; I did not separate that from the cold code of a path that runs four times a second. At 500,000 fills/s the
thread `feed` took a sixth of a core.

## Failures

One run each at 50,000 fills/s, with six subscribers that checked their digests at every marker. The figure is the longest delay
from an acknowledgement to a subscriber. A run with all subscribers on a learner passed too.

| Fault | Delay, ms |
| --- | --- |
| A follower that feeds half of them is killed | 29 |
| The leader is killed | 50 |
| That follower is paused for 3 s | 754 |

The pause costs the silence timeout. With two followers, one of them feeds two of a slice's three copies for half of the slices, so a
cut waits that long too. A shorter timeout needs more frequent heartbeats, or a subscriber that compares its position with the leader's.

## Bulk loads, live books and many events

**Distances.** Scan length, tail and sharing distance were counted in positions, which assumed 25 bytes for each. A position of a bulk load
has 250 times that, so a scan reached its 16 MiB after a hundredth of its range, and reading ahead fetched chunks gigabytes away, which were
dropped unused. Offsets in bytes would need an index that the history lacks. Each subscriber instead estimates the density of what it has just read,
and halves the distances. Powers of two keep the scans of different subscribers aligned.

**Live books** say so in their request. Guessing from their few slices would also slow the shard servers of a large cluster. They get a page
every 20 ms, and no event but cuts, since watches and reads would otherwise end a page for each of 100 books.

**Events.** Each event ends a chunk and a page. A late subscriber walked all cached chunks ahead of it after every page, on the thread that also
serves the current ones: 8,000 read markers replayed in 1.4 s, and 48,000 not in 15 s. It now walks them once per scan length, or at a missing chunk.
A full cache also dropped its oldest chunks, which for a late subscriber are the next ones. It now drops those furthest ahead of any subscriber.

Three runs on a quiet 32-core machine, with 3 unsharded replicas, 500,000 fills/s and the subscribers in the sender's process. Each phase lasted 5 s.
They precede the change for events, which these runs have none of.

| Subscribers | Acknowledgement p50, ms | p99, ms | Pages |
| --- | --- | --- | --- |
| None, before and after the others | 0.89 to 1.35 | 5.1 to 18.9 | |
| 24 that replay 35.6 million positions, in 3.8, 3.7 and 3.0 s | 4.68, 4.37, 2.91 | 335, 18.7, 14.4 | |
| 100 current ones, unpaced | 1.63, 1.93, 1.08 | 171, 10.8, 5.0 | 207,000 to 239,000 |
| 100 live books | 1.46, 1.44, 1.03 | 9.1, 8.4, 6.4 | 30,000 |

So live books cost the fills little, and a catch-up of all shard servers does disturb them while it lasts. The first run also had the most
waiting for the host's CPUs. I did not separate the subscribers' own work, 2.7 GB to decode in the sender's process, from that of the sources.
A limit on the rate of late pages would be the next thing to try, on separate machines; it would lengthen a restart.
