# Learners subscribe to the committed log

**Problem.** Each consumer cost a voter its cut download or its stream, so 100 consumers would need 630 MB/s from two followers. No
copy of the book could live in a second site without voting across the distance.

| Option | Verdict |
| --- | --- |
| A non-voting Raft member, fed by the leader | Not built. 20 of them multiply the leader's output by 10, and every quorum needs a filter, which is where other implementations have had bugs |
| Follow the change stream | Not built. It has rows but not the commands, so no checkpoints, past cuts or takeover |
| Long polls for log pages | Not built. One page per round trip limits a distant learner |
| Pages pushed as the socket drains, by any replica | Chosen. Raft is unchanged, and a stalled learner holds one page |

A learner trusts its own log only up to an index whose term a source has confirmed. A read index carries its term for the same reason:
after a rollback the voters' index can be below the learner's, and a bare index would let it answer from the lost history.

**Sources.** A measured choice of the nearest source would need no `site` setting, but nobody could predict the tree. The order is a
function of the configuration. One test covers an isolated source, a lagging one and a cycle: it must obtain and apply a read index.

## What went wrong

| Observation | Cause | Change |
| --- | --- | --- |
| Simulator: a learner left a stalled feed and returned to it | The source's read indexes still worked | A demotion for 30 s |
| Simulator: a feed delayed by 0.7 s was kept, while reads failed | The test was only whether the gap grew | A limit of 0.5 s once the feed has caught up |
| Simulator: a learner caught up slowly beside a stalled voter | Each checkpoint download asked all voters for listings | Files come from the source alone |
| Loading the book at full speed caused 33 moves to the two followers in 20 s | One late root fails the read indexes of its whole tree | A learner waits 0.5 s per rank before it tries a voter, and keeps a slow feed until it has a better one |
| Streams 80 ms away were 3 to 6 s behind on four of five learners | Four times a second, a page waited for a read index | The read index is a separate probe. Their p99 fell from 8.2 s to 0.45 s (median learner), in a build that also had smaller pages |

The wait by rank works when roots fail, which a scenario checks. It did less for the burst than I expected: 18 to 36 moves to followers remain
in its 20 s, because the roots are behind for longer than most learners wait. In the runs whose moves I counted, none was to the leader.

**Shared cuts.** Requests shared a cut only within one log entry, so 100 independent consumers would take 33 cuts a second. Aligning them by
their clocks would leave one cut per learner. The leader now holds learners' requests for an interval that grows with the number of
requesters. A lone consumer does not wait; 100 get one cut a second and wait 0.6 s at the median.

## Separate machines

`benchmarks/learners`: three voters and the generator on 8 cores each; 20 learners on 3 cores each, which they share with five consumers; five
of them 80 ms away. TLS, 250,000 fills/s, 2 million rows, 60 s per phase. The virtual machines' network is a software tunnel on busy hosts,
and p99 without any learner drifted between 7.7 and 20.2 ms within 40 minutes. Runs 3 to 5 have the final source selection.

| Run | Fill p99, ms: no learners | Idle learners | Cuts | Streams | Leader's output, MB/s: none; cuts; streams |
| --- | ---: | ---: | ---: | ---: | --- |
| 1 | 14.1 | 8.4 | 10.8 (0.76 x) | 9.9 (0.70 x) | 23.5; 24.0; 24.0 |
| 2 | 12.0 | 18.9, joining | 12.7 (1.05 x) | 14.0 (1.16 x) | 23.7; 24.0; 23.8 |
| 3 | 20.2 | 24.8 | 14.9 (0.74 x) | 32.3 (1.59 x) | 23.0; 23.5; 23.1 |
| 4 | 13.4 | 11.7 | 17.8 (1.32 x) | 13.3 (0.99 x) | 24.2; 23.9; 23.8 |
| 5 | 13.4 | 14.0 | 13.8 (1.03 x) | 14.5 (1.08 x) | 23.6; 23.9; 23.5 |

Each run checked about 2,700 cuts and 2 billion delivered events, without a mismatch or an election. The leader's output stays within about 2%.
The medians of runs 3 to 5 are 1.03 x for cuts and 1.08 x for streams, against a target of 1.25 x. One run of each misses it, and the drift is too
large to tell whether consumers caused that. A follower sends 21 MB/s more for its two learners, and uses up to 0.25 cores more.
A first trial with 30 s phases gave 7.7, 7.8, 8.6 and 9.9 ms.

- **Streams that start behind can stay behind.** In run 4 they started just after the load of the book. On one learner they fell 185 s behind, at
  1.3 cores for the learner, and overran the next phases, so that run's cuts had 95 consumers. I did not isolate the cause; candidates are the
  consumers' CPU time for large pages, and the search on disk with which each old page starts. Started later, the median learner's p99 was below the clock offset nearby, and 0.2 s at 80 ms.
- One run is not in the table. The script started the stream consumers before the load, and on four learners they timed out after 30 s.
- In run 2, all 20 learners joined at once at position 26 million. The near ones served after 37 to 72 s and the far ones after 90 to 101 s.
  They all downloaded from the followers, at 350 MB/s together, because no learner was serving yet. Add the first two of a site first.

## One machine

The same 23 replicas and 100 consumers on 32 cores, with 25,000 fills/s, 500,000 rows and 20 s per phase. Other work kept the load average at
40 to 110, so these runs check the answers and the traffic, and their latency measures the contention for CPU. The target is missed here.
A fourth run failed because its generator started late.

| Fill p99, ms: no learners | Idle learners | Cuts | Streams | Leader's output, MB/s: none; cuts; streams |
| ---: | ---: | ---: | ---: | --- |
| 9.1 | 26 | 4,129, first phase | 23 | 3.6; 2.3; 3.3 |
| 2.8 | 20 | 406, first phase | 15 | 3.6; 2.9; 3.4 |
| 26 | 770, first phase | 78 | 123 | 3.3; 3.1; 3.0 |

## Planted bugs

`experiments/mutations/run '(learner|stream)-'`. A third of the seeds have learners.

| Bug | Failing of 300 seeds | Detected by |
| --- | ---: | --- |
| The feed sends uncommitted entries | 91 | Disk images |
| A learner skips an entry; repeats one | 97; 90 | The comparison of applied entries |
| The leader counts a learner in its quorum | 11 | Disk images |
| A learner takes its own commit index as the read index | 66 | A stale read |
| A source answers without a read index | 32 | A false history conflict |
| A stream has a gap; a repeat | 289; 138 | The subscriber's model |
