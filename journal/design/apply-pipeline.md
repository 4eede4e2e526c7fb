# Apply as a pipeline

**Problem.** The targets are 2.5 million fills/s with UUIDs and 8 million with counters, at a p99 under 10 ms. The leader's
sequencer took 570 ns a fill, and p99 failed above 600,000 fills/s ([apply-path](apply-path.md)).

## Limits

On these virtual machines a dependent load from 32 MB takes 190 ns, and independent loads take 18 ns each. Waking a thread
costs the waker 10 to 20 us. A guess that the host disables speculative store bypass was wrong: stores whose addresses depend
on such loads slowed the loop only to 24 ns.

## Design

| Option | Result |
| --- | --- |
| Workers compute cash and encode history records, and a version of the reference data validates them | Not built. It adds 24 bytes and more that cross cores for each fill to save three multiplications, and each new account would void all work in flight |
| Workers find only what stays true: the hash, absence from the frozen index, the account's existence, the instrument's index | Chosen. It needs no version, and 48 bytes a fill cross cores |
| The leader prepares an entry while it waits for its commit | Not built. The session threads have parsed the fills already, so the leader applies their runs and never parses its own entry |
| Followers prepare uncommitted entries | Not built. Their apply is not on the path of an acknowledgement, and committed entries cannot be truncated |

A group of fills is now a run of fills with one position, on the same path.

| One thread of an idle 32-core machine, e24751a | Parse | Resolve | Admit | Apply |
| --- | --- | --- | --- | --- |
| Fill | 68 ns | 140 ns | 30 ns | 158 ns |
| Group of two fills | 139 | 307 | 62 | 413 |
| Cancel | 200 | 2 | 1,240 | 7,800 |

## Why that alone gained nothing

The benchmark promised 190 ns on the sequencer. Offered 2.5 million fills/s, three replicas at e24751a delivered 1.8 million, as
before, and at 1.2 million the p99 was 57 ms. The profiles showed why.

| Finding | Change |
| --- | --- |
| At 1.2 million/s both session threads were 82% busy, against 34% at saturation with large frames | A client with 48 unanswered commands delays frames by a third of the round trip |
| At saturation a quarter of the sequencer probed the whole index. Thirty windows held 700,000 prepared fills, and a memtable froze while they waited, so a backlog slowed the leader and never drained | A session thread stops reading at 1.5 MiB |
| 7% waited for the instrument's 32 bytes | Prefetched for each run: 14% of the benchmark's samples became 5% |
| 4% woke shard threads | One is woken, and wakes the others |
| The generator paused for 25 to 70 ms on untouched pages | It touches its heap first: 8 to 15 ms |
| Replicas paused for 10 to 20 ms | The log's tail cache shrank from 32 to 12 MB: 4 to 10 ms, together with the smaller windows |
| 28% of a gateway thread packed UUID text | Eight digits at a time; not measured alone |
| Copying a record's trailer waited for the store buffer, which held the misses of earlier stores | A byte loop: 6% of the benchmark's samples became 2% |
| A memtable probe branched on its length | Three slots are tested at once: 5.7% became 4.3% |

The shares of the benchmark come from a busy machine. With the first six changes (e97fe15), 1.5 million fills/s had a p50 of 3.2
and a p99 of 11.3 ms. Saturation was 1.9 million/s with UUIDs under the profiler, 2.0 with four session threads, and 2.8 with counters.

False sharing was suspected, since the sequencer is far slower in a replica than alone. The addresses of its objects after a
collection showed no field written for each fill beside one that the session threads read. `Shard` did share a line with its worker.

## Amendments

A second, primitive implementation of chains would repeat their rules and record format, so the general path was profiled instead.

| Share of a correction | Cause | Change |
| --- | --- | --- |
| 19% | Decoding the instrument, six times | Its units come from the flat table |
| 18% | Packing the text of identities | `FillId` holds its encoding |
| 14% | Finding the original a second time | It is found once |

Together they took apply from 15 to 7 us on a busy machine. Prefetching the four index keys gained another 0.5 us, within the
noise. The profile is now flat. In replay the larger cost was a blocking read for each old original, so prepared batches now start
those reads together, as admission does; that was not measured.

On the idle machine a cancel fell from 9.0 to 2.7 us on the leader's sequencer (ab3789d). It still allocates 3.8 KB.

## Result

One run each of `bench --scenario max-rate --duration 10s` at ab3789d, on an idle 32-core machine. Both targets are missed.

| IDs | Million fills/s, and p99 in ms | Sustained |
| --- | --- | --- |
| UUID, `--rate 1000000` | 1.0: 4.7; 1.5: 8.2; 1.625: 13.2; 1.75: 38; 2.0: 82 | 1.5 million of 2.5 |
| `--ids counter --rate 1200000` | 1.2: 4.4; 1.8: 7.4; 1.95: 9.3; 2.1: 12.0; 2.4: 42 | 1.95 million of 8 |

A single replica with 7.95 million commands to replay served 4.4 s after `local start`. On a busy machine the same took 7.4 to
15.7 s, and 9.2 and 10.8 s at b054972, so that comparison shows nothing. Four `prepare` threads instead of two showed no gain there.

The leader's sequencer is still the limit, at 490 ns a fill with UUIDs and 340 with counters under the profiler (e97fe15). Near that
limit, the backlog of a 5 to 10 ms collection drains too slowly for the p99.

| Share of the sequencer | UUID | Counter |
| --- | --- | --- |
| Newest keys of the index: prefetch, two probes, insert | 25% | 11% |
| History record | 12% | 19% |
| Instrument, bounds, statistics, shard queue | 17% | 21% |
| Encoding and socket writes for the followers | 13% | 13% |
| Lookups for the 1% of retries | 7% | 14% |

The next steps are a thread that owns the newest keys and the history, and one for the peers' sockets at high rates. They might
reach 2.5 million. Eight million would also write about 2.2 GB/s for three replicas, which is the whole bandwidth of this disk,
and read 70,000 blocks a second for the retries.
[highest-rate](highest-rate.md) continues from here.
