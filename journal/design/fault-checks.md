# Checking the promises on real processes

The simulator cannot see data races, the real transport, TLS or the real file system, and its model was written beside
the product. `bin/check-faults` was written afterwards, from the docs and the public client.

## Design

| Question | Choice | Reason |
| --- | --- | --- |
| Search for a linearization? | No | Every result names its log position, so the order is given and the check is one replay |
| Record each command? | No | An operation is a function of (seed, ID). An outcome takes 14 bytes, so 60 million fit in 1 GB |
| Take the order from `fills export`? | No | That asks the product what it did. Unknown results are retried until each has a position |
| Partition with iptables? | No | TCP proxies need no root. They hold bytes and close nothing, so the timeouts are exercised |
| One cluster for 100 faults? | No | At 45 MB/s of history on three replicas, a new cluster every 10 faults bounds the disk |

Checking 40 to 60 million operations with 60 to 85 cuts of 2 million rows takes 2 to 4 minutes on 8 cores.

## Runs at 89e23b8

Machines are 8-core VMs, 2 ms apart. Rates are operations per second, of which 98% are single fills.

| Run | Offered (mean achieved) | Operations | Cuts + refetches | Reads | Violations |
| --- | --- | --- | --- | --- | --- |
| 100 faults: `--faults 10`, seeds 2009 to 2018, each on one machine | 250k (173k to 250k) | 447.2M | 608 + 492 | 889k | 0 |
| A: separate machines, TLS | 250k (250k) | 60.4M | 85 + 75 | 145k | 0 |
| A, then the leader's machine destroyed and replaced | 125k (125k) | 16.3M | 62 + 39 | 51k | 0 |
| B: separate machines, TLS, the procedures of docs/operations.md | 100k (100k) | 33.0M | 145 + 116 | 116k | 0 |
| B, after a restore | 250k (250k) | 3.8M | 8 + 21 | 10k | 0 |

The 100 faults were 10 of each kind, 54 of them at the leader. Three replicas and the recorder shared 8 cores, so the load
did not always catch up after an outage.

Run A: power loss of the leader; power loss of all replicas, twice; 15 s of 3% packet loss with reordering and
duplication; three partitions (a follower, the leader from peers and clients, and the leader one way); a disk limited
to 20 operations/s for 10 s, twice, each time at the leader.

Run B: replacement at a new address, backup, rolling upgrade (to the same build; no command was `unknown` up to here), the
leader's disk below the reserve, `ENOSPC` on a follower, power loss of two replicas with one returning, `force-quorum`.
After the restore, a cut from before the backup had the same bytes. The machines have no systemd, so the guide's command
for other supervisors was used, and `/var/lib/ruthven` was a link to the test disk. Nothing else differed from the guide.
Space was freed by deleting a filler file, so releasing history was not exercised.

During run B, 35 requests that must be refused were: no certificate, plaintext, another authority's certificate, another
cluster's ID, and the reader, gateway and replica roles outside their rights, through the command line (session and bulk
connections) and HTTP. Consensus connections were not tried; `AcceptorTest` covers them.

## Findings

- No promise was broken.
- **Restart time is replay time.** After the power loss of all, 3.5 million commands took 7.6 s, and acknowledgements
  paused for 16 s, of which 4 s were without power. Single restarts at 100k/s took 7, 17, 18 and 17 s. Checkpoints are 8
  million commands apart, so a restart within 10 s needs a recent one.
- Rebuilding 72 million IDs over TLS at 125k/s took 79 s.
- `force-quorum` with a refused certificate printed "found []" and not the cause.

## Runs that did not count

- The first local run had 20 faults per cluster and would have exceeded its disk budget. It was stopped, unchecked, at
  fault 11. The machine's load average was 50 to 60.
- The second stopped at fault 5 because a paused replica exited through its shutdown hook, at the moment when the shell
  that had started the run exited. The kernel sends SIGHUP to an orphaned process group that has a stopped member, which
  is the likely cause. Start a background run with `setsid`.
  With that, the same seed passed its 10 faults: 65.9M operations, no violation.

## Can the tests fail?

Six bugs of `experiments/mutations` were put into a clone of 915216b, each against one method of `PromisesTest`.

| Bug | Result |
| --- | --- |
| A client forgets its acknowledged position | `STALE_READ` |
| A timeout is reported as `rejected` | `WRONG_CUT`, `WRONG_READ` |
| A minority is a quorum | Fails: no progress after the partition |
| A recovering voter's vote counts | Fails: a replica never rejoins |
| A cut's pages are not copied on write | Fails: no further cut is delivered |
| A checkpoint loads without deduplication state | **Passed** |

The last exposed a gap: the test did not wait for a checkpoint before its restarts. Now it does, and that bug fails it with
a diverged replica.

## Repeat at f14c931

| Run | Offered (mean achieved) | Operations | Cuts + refetches | Reads | Violations |
| --- | --- | --- | --- | --- | --- |
| 90 faults: `--faults 10`, seeds 5010 to 5018, each on one machine | 250k (172k to 250k) | 527.8M | 558 + 756 | 901k | 0 |
| 10 faults, seed 5009 | 250k | over 73M | | | **Not checked** |
| 10 faults, `--replicas 5`, seed 4000 | 50k (50k) | 11.7M | 74 + 137 | 63k | 0 |
| A, with the same schedule | 250k (249k) | 60.0M | 88 + 107 | 148k | 0 |
| A, then a follower's machine destroyed and replaced (active after 67 s) | 125k (125k) | 16.3M | 62 + 56 | 52k | 0 |
| B, without backup and restore | 100k (100k) | 28.0M | 110 + 114 | 93k | 0 |

Seed 5009 filled its machine's disk during the tenth fault, with three data directories of 6 GB and a copy of one. A replica
exited with "No space left on device", which ends a run before its history is checked. It was not repeated.

The same 35 requests were refused, and `force-quorum` now names the refused certificate.

Open, and a matter of availability only:

- Single restarts in run B took 16, 11, 13 and 27 s. After each power loss of all replicas in run A, acknowledgements paused
  for 18 and 15 s.
- **A replica can win an election before it has replayed its log.** After `force-quorum`, the restarted replica, 7 million
  commands behind in applying, became leader although the other had applied everything. Fills resumed 40 s later. A
  candidate could defer to a peer with a higher applied index. [restart.md](restart.md) has the fix for this and the restart time.

## A `duplicate` in the set-up of an end-of-day test

The set-up once got `duplicate` for a new fill on an overloaded machine, and was relaxed on the guess that an election had
made the client resend. That run's logs were gone, so I repeated its traffic: batches of 20,000 new fills on three replica
processes, on busy cores and with pauses of up to 2.5 s, reading the term after each batch.

| Batches | Without a duplicate | With duplicates |
| --- | --- | --- |
| Without an election | 732 | 0 |
| With an election | 2 | 6, with 16,949 duplicates |

Every position was above the previous one, and the row held exactly the 14.8 million fills. The guess holds. The relaxed
check would also have accepted a false match with an earlier fill, so it now requires new, ascending positions.

## Repeat at b47f8ca, after the performance work

The check missed three of the new paths, so I extended it first.

| Path | Why it was missed | Change | Evidence that it now runs |
| --- | --- | --- | --- |
| Counter ranges | The "counter" IDs ended in the leg index, such as `.0` | A consecutive counter per gateway comes last | One index file had 67,000 ranges for about 1.7 of its 8 million IDs |
| Splits and expiries on workers | None was sent | One per 15,000 operations, on 1% of the instruments | The model applies them, and all cuts match |
| A voter that still replays | Each fault waited until all replicas served | `REPLAYING_VOTER` | In two of three trial faults the restarted voter won the election and handed over |

In the local runs, replicas extended their election timeout 87 times. Hand-over for lack of disk needs separate file
systems, so run C has it.

All runs offered 250k operations/s. A to F use 8-core machines, one per replica and one for the recorder, with TLS.

| Run | Mean achieved | Operations | Cuts + refetches | Reads | Violations |
| --- | --- | --- | --- | --- | --- |
| Local, 44 faults: `--faults 11 --faults-per-cluster 11`, seeds 7100, 7111, 7122, 7133 | 230k, 223k, 226k, 243k | 400.9M | 542 + 403 | 837k | 0 |
| F, 112 faults on seven clusters | 250k each | 402.8M | 738 + 689 | 1,034k | 0 |
| A | 250k | 60.1M | 97 + 103 | 146k | 0 |
| B | 250k | 60.0M | 115 + 114 | 162k | 0 |
| C | 250k | 42.5M | 65 + 75 | 98k | 0 |
| E | 250k | 15.0M | 30 + 39 | 39k | 4 reported; see below |

- **Local:** four faults of each kind, 23 at the leader. Two clusters at a time shared 25 cores and one disk. A fault took
  40 s, mostly to catch up, so only four of ten planned seeds fitted into the time. F replaced the others.
- **F:** 21 kills, 35 pauses, 42 partitions (14 one-way), 7 empty and 7 old disks. The schedule was fixed, so some faults
  hit while another replica was still recovering. `--config` sends no minority probes; the local runs sent 20.
- **A:** power loss of the leader and of all replicas, twice each; 15 s of 3% packet loss with reordering and duplication;
  20 disk operations/s at the leader and at a follower; the leader partitioned from peers and clients.
- **B:** the leader's machine destroyed and replaced at a new address.
- **C:** the leader's disk below the reserve (it handed over, and the rate stayed at 250k), then a second disk (`disk_full`);
  power loss of two replicas, once with both returning and once with one and `force-quorum`. Fills resumed within about a
  second of that command; at f14c931 they took 40 s.
- **E:** after a backup of 0.5 million commands and its restore. An earlier cut had the same bytes.

The procedures were those of docs/operations.md, again without systemd and with `/var/lib/ruthven` as a link.

### Access control

Of 279 requests that must be refused, on consensus, session, bulk and HTTP connections of all three replicas, 276 were. They
were plaintext, without a certificate, from another authority, revoked, outside their role or for another cluster. Followers
answered 12 forbidden writes with a redirect, and the leader rejected the same writes. The FIX acceptor and the warm-up's
loopback ports were not tried.

The other three were a consensus Hello with a valid replica certificate and another cluster's ID, which gets a Welcome. That
is deliberate: Raft checks each message. To test it, run E started replica 3 for 18 s on its disk from before the restore,
which had a higher term. The others kept their term and rate, and its hard state, history and checkpoint were unchanged.
**The checker failed that run**, with four `CUT_BYTES_DIFFER`. Each is a download, restricted to replica 3, that was refused
with "the replica belongs to cluster ...". That refusal is required, and the checker assumes that every replica belongs to
the cluster. I changed neither.

### Recovery times at 250k/s, with a cut every 2 s

| Event | Time |
| --- | --- |
| Restart after a power loss, in A | Votes after 3 s, serves after 12 s |
| The same in C, after 2 to 30 s without power | Serves after 15 to 39 s |
| From each of the 21 kills of F until it serves | 6 to 30 s, and once 54 s |
| No acknowledgements after a power loss of all, including 3 s without power | 12 and 10 s |
| Rebuild of 32 million IDs, in B | 34 s |

Open, and a matter of availability only: a replica that is still behind at the leader's next checkpoint downloads that
checkpoint too. In F one served for 2 s, and then downloaded for another 8 s.

### A run that did not count

The first attempt at F timed out unchecked on its first cluster, and all seven had stopped acknowledging. `runuser` stops
itself when its child gets SIGSTOP, and my script continued only the child. After the next kill it waited forever for the
zombie, and never restarted that replica. The repeat had the same seeds and schedule.

## Repeat at 4a5ffc1, with BoringSSL and the new index files

| What to cover | How |
| --- | --- |
| A minority on a real network | `--config` now probes a replica that is named on standard input. None of 25 probes was acknowledged |
| Both TLS engines | Replicas use BoringSSL. The recorder used it in 7 runs and the JDK's engine in 9 |
| The loaded index | The recorder retries 250 random old IDs a second. 43 times, a restarted replica was made leader as soon as it served |
| The new index layout | A rolling upgrade from 365864c, a restore of that build's backup, and corrupt or deleted index files |
| Batched apply and old-cut replay | As before: every row of every cut is checked, and each replica is asked for random old cuts throughout |

Each run had four 8-core machines, mutual TLS and the release archive, and achieved a mean of 250k operations/s.

| Runs, by seed | Faults | Operations | Cuts + refetches | Reads | Violations |
| --- | --- | --- | --- | --- | --- |
| 9020, 9024, 9220, 9224 | Processes, partitions and disks | 311.0M | 505 + 582 | 767k | 0 |
| 9028 | The same, for 11 minutes | 167.6M | 80 + 111 | 436k | 0 |
| 9012, 9016, 9212, 9216 | Power loss, packet loss, slow disks | 240.2M | 389 + 474 | 568k | 0 |
| 9036, 9236 | Full disks, a lost majority, `force-quorum` | 120.2M | 155 + 205 | 254k | 0 |
| 9032, 9232 | Backup, upgrade and rolling restarts; no result was `unknown` | 150.8M | 282 + 291 | 390k | 0 |
| 9040 | Backup, rotation and revocation, the leader's machine replaced; no `unknown` | 75.1M | 139 + 166 | 198k | 0 |
| 9132, 9140 | None, after a restore. An earlier cut had the same bytes on every replica | 30.0M | 61 + 94 | 82k | 0 |

The 165 faults:

- 26 kills, 41 pauses, 12 rolling restarts and a destroyed machine.
- 30 partitions, 10 of them one-way, and 4 periods of 3% packet loss with reordering and duplication.
- 20 power losses: 8 of one replica, 4 of two and 8 of all.
- 5 empty, 5 old, 8 slow and 6 full disks, 2 of them with `ENOSPC`; 5 index files with flipped bits and 2 deleted.

The procedures were those of docs/operations.md, without systemd. `/var/lib/ruthven` was a link in the runs with power losses,
and changed credentials were created beforehand and distributed under load. Releasing history was exercised for the first time:
with all disks below the reserve, `cut retention 1s` and `eod` archived 61 million fills in two minutes and freed 3 GB, and
fills resumed. The guide's `1d` would have retained every cut of so short a run.

Not covered: five voters on separate machines, and probably the index's form above 134 million entries, because part of the longest
run's IDs went into counter ranges.

### Access control

All 297 requests that must be refused were, on consensus, session, bulk and HTTP connections, with each replica in turn as the
leader and under load. Twelve permitted requests served as controls. A consensus Hello for another cluster is now among the
refused. A replica on its disk from before a restore was refused too; it deleted its scratch files and renamed one log segment,
and changed nothing else. A revoked principal's open sessions closed within a second.

The FIX acceptor booked nothing in ten cases: plaintext, no or a foreign certificate, either CompID unknown, no Logon, and a
gateway with the wrong source, role, cluster or authority. It refused to listen off loopback without mutual TLS.

- **The control case found a defect: a valid venue's logon often timed out.** MINA 2.2.4 does not decode a Logon that arrives in
  one read with the TLS 1.3 Finished: 3 of 3 such logons hung, and 0 of 3 that were delayed. With 2.2.5 none hangs. 2.2.10 lacks a
  class that QuickFIX/J needs for TLS. No test had connected to the acceptor over TLS; `TlsSessionTest` now does.
- Open: a report that the venue's certificate sends before its Logon ends up among the unbooked reports, which `--replay` books.

### Recovery times at 250k/s

| Event | Time |
| --- | --- |
| From the restart after each of 21 kills of a leader until it serves | 8 to 30 s, median 15 s |
| No acknowledgements after a power loss of all, including 3 s without power | 9 to 13 s |
| Rebuild on a new machine, from 25 million operations | 55 s |
| Rebuild of an empty disk, from 88 million operations to 112 million | 110 s, at 35 to 140 MB/s |

Open, and a matter of availability only: after a state transfer, `ruthven status` shows `follower` before the replica has the log
that follows the checkpoint. Leadership transfers to it then timed out after 5 s. When the leader was killed at that moment,
fills paused for 4 s.

### The recorder limited the rate

In the first eight runs the rate fell to about 120k/s for up to 35 s, and then caught up. I suspected the missing replica, but it
also happened without a fault, and the leader's median latency stayed at 6 ms. The recorder's heap was growing into untouched
memory. With a fixed young generation and a pre-touched heap, the later runs had no such periods, so `bin/check-faults` now sets
both. The logs of b47f8ca have shorter periods of the same kind.

### Five voters, upgrade and rollback

At 4a5ffc1 on one machine, `bin/check-faults --faults 12 --replicas 5` checked 52.8 million operations and found no violation.
`bin/check-upgrade` passed from 365864c and back to it. Simulator seeds 3,000,000 to 3,099,999 passed on the same replica code.
