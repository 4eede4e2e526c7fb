# Position reads: the scenario that never finished

**Problem.** `bin/ruthven bench --scenario reads --duration 6s` (100,000 row reads/s and 2,000 account reads/s beside
250,000 fills/s) did not finish.

**Wrong guesses.** We assumed a read backlog, caused by large accounts and by the cost per row; an earlier change cached
instrument scales in `QueryService`. But all generated accounts have the same row capacity, an account read returns 50.6
rows on average (now in the result), and during the hang `top -H` showed no sequencer above 76% of a core, no reader
above 41% and the verifier at 16%.

**Cause.** Three of three thread dumps had the main thread in `MainJob.warmUp`, in `Generator.drainObservations`. After
each warm-up cut it waited for the count of unchecked observations to be zero, which continuous reads prevent. The same
count was the progress indicator, so the timeout never fired. Of two runs, one hung until it was stopped after 70 s and
one finished, presumably because a stall of the readers let the count reach zero.

**Fix** (3c69546). `Verifier.requestBarrier` waits only for earlier observations, and progress is the count of checked
ones. The server, the client, the rates, the choice of accounts and the checks are unchanged.

**Runs after the fix.** All three finished and verified, on the shared 32-core machine at a load average of 69 to 80.

| Row reads/s | p50, p99 (ms) | Account reads/s | p50, p99 (ms) | Acknowledgement p99 (ms) | Elections |
| --- | --- | --- | --- | --- | --- |
| 99,533 | 16.9, 233 | 2,060 | 6.5, 108 | 500 | 2 |
| 99,919 | 1.09, 12.9 | 2,023 | 0.51, 5.8 | 19.8 | 0 |
| 100,038 | 0.36, 6.5 | 1,986 | 0.90, 8.6 | 15.4 | 0 |

**Open.** These runs do not show the target of p99 under 1 ms, and cannot: the machine's own round-trip p99 was 5.0 ms
in the first. That needs a run on a quiet machine.

## On an idle machine

One run of 4 s at 6bf1369 had a p50 of 1.36 ms for rows but 0.33 ms for accounts. The collection counts suggest that the
row reader had chosen the leader. There a read waited for three iterations of a session loop that also carries fills: to
be decoded, to be encoded and to be sent. Three changes followed, and were timed only together:

- A client leaves the leader for a follower whenever it learns of a new leader.
- The shard encodes up to 128 rows itself, which saves one iteration.
- The sequencer's copy of the reference catalog no longer allocates empty maps, an eighth of its samples for a read.

At a6e6bd7, 3 s on a machine with a busy host, rows had a p50 / p99 of 0.31 / 1.28 ms and accounts 0.33 / 3.39. Both still
miss 1 ms. One young collection of 7.0 ms on a follower and one of 3.9 ms in the generator cover 0.4% of that run and a cut
1%; the fills' own p99 was 4.8 ms.

## Without wake-ups

At b47f8ca the p99 was 0.8 to 1.2 ms for rows and 1.9 to 3.1 ms for accounts. We suspected threads that wait for a time slice
behind a polling thread. A scheduler trace of 3 s, taken after the first change below, showed none on the path of a read. The
waits above 0.4 ms were for an *idle* virtual CPU to resume: 36 of session loops, of up to 2.7 ms, and 23 of shard workers. So
accounts were slower because they are read rarely, which let their session loop sleep, and not because they are large.

| Variant, one run each | Rows p50 / p99, ms | Accounts p50 / p99, ms |
| --- | --- | --- |
| The sequencer answers small reads itself | 0.09 / 0.79 | 0.19 / 1.80 |
| The same again | 0.23 / 1.35 | 0.22 / 2.72 |
| With `session_threads=1`, so that the sequencer polls every connection | 0.11 / 0.96 | 0.14 / 0.84 |
| Default settings, every lightly loaded session loop is a guest; contended host, `fdatasync` p99 4.3 ms | 0.16 / 4.35 | 0.54 / 6.24 |
| The same on a quiet host, and with other threads kept off the disk's CPU | 0.09 / 0.67 | 0.15 / 0.63 |

- To answer a read, the sequencer first applies the shard's queue. Under heavy reading it thus does the shards' work, about a
  tenth of a follower's polling thread by estimate. Merging queued changes into the answer would have avoided that, but needs a
  second implementation of adding a change to a row.
- Moving a reader's connection to the first loop was rejected, because the check for revoked certificates belongs to the loop.
  A longer spin would have cost each follower a core.
- The second run had a busy leader, 3.2 cores, which suggests that the readers were on it. One timeout could indeed move a client
  there for the rest of the term. It now returns to a follower after 2 s.

## Guests that stayed away

With defaults at 79d091b, on a noisier host, the p99 was 1.24 and 2.02 ms for rows and 2.43 and 3.17 ms for accounts. Counts of
context switches showed the account reader's loop asleep on its own thread nearly all the time. Each stall of 1 ms ended the
sequencer's polling, and each loop of the chain then waited 25 ms and for an event of its own. A host now wakes its guest when
it resumes polling. At 330e25d rows had 1.37 and 0.72 ms and accounts 2.26 and 0.91 ms. A third run, with other threads kept off
the disk's CPU, had 2.69 and 3.87 ms beside an acknowledgement p99 of 5.1 ms, so that affinity is no proven gain and is not
in the product.

In the first of these runs the loop still slept: 2,000 reads a second sometimes form a series of 16 events, at which the second
loop took its own thread, only to stop polling at the next gap.
A guest now leaves only after 256 events. In one run the followers' loops then stayed on the sequencer's thread, and the p99
was 0.94 ms for rows and 0.65 ms for accounts.
