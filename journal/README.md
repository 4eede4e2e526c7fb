# Journal

Why Ruthven is built as it is. An entry has the problem, every option with its figures, the choice, and the wrong guesses.
It describes the code of its time; `docs/` describes today's.

`design/` has one file for each decision or measurement, listed below. `bugs/` has one for each bug that taught something, with
[its own index](bugs/README.md). Give a new entry a line in its index.

Start with [consensus-core](design/consensus-core.md), [apply-pipeline](design/apply-pipeline.md), [deduplication](design/deduplication.md),
[cut-design](design/cut-design.md), [sharding](design/sharding.md) and [simulator](design/simulator.md).

## Replication and failover

| Entry | Decision or subject |
| --- | --- |
| [consensus-core](design/consensus-core.md) | An own Raft core without I/O, with one quorum tracker that distrusts a restarted disk |
| [recovery-model](design/recovery-model.md) | A Spin model without channels checks the rejoin rules, the bootstrap and the override |
| [resuming-a-voter](design/resuming-a-voter.md) | A record in shared memory lets a restarted process resume as a new incarnation |
| [forcing-a-moved-disk](design/forcing-a-moved-disk.md) | A disk names where its resume record is, and refuses a forced quorum elsewhere |
| [history-identity](design/history-identity.md) | Elections that could follow a rollback skip terms at random, so position and term identify a history |
| [failure-detection](design/failure-detection.md) | A short election timeout that observed stalls extend, instead of an accrual detector |
| [failover](design/failover.md) | A warm-up cluster and huge pages shorten the gap after a leader is killed |
| [failover-across-machines](design/failover-across-machines.md) | Only stalls that both follower and leader observe extend the timeout |
| [slow-replicas](design/slow-replicas.md) | Each replica measures its delays, and a slow or half-reachable leader hands over |
| [forwarding](design/forwarding.md) | Followers forward commands, on a route that is fixed for each attempt |
| [log-time](design/log-time.md) | Log time follows the leader's clock only while a majority agrees with it |
| [version-gate](design/version-gate.md) | The leader activates a version, as a Genesis, once every voter reports support |
| [named-features](design/named-features.md) | Rules test a named feature instead of a version number |
| [name-lookups](design/name-lookups.md) | Each host name resolves on its own thread, so a dead peer blocks no handshake |
| [restart](design/restart.md) | A voter votes once its JOIN is committed, before it has replayed |
| [restart-time](design/restart-time.md) | Checkpoints come every 2 million commands, to shorten the replay |
| [recovery-time](design/recovery-time.md) | Full progress after a restart takes 15 to 40 s, because a cold JVM replays slowly |

## Voters, learners and sites

| Entry | Decision or subject |
| --- | --- |
| [voter-changes](design/voter-changes.md) | Ten model-checked rules for single-voter changes with old disks |
| [voter-changes-in-java](design/voter-changes-in-java.md) | The hard state keeps the last committed voter list; addresses stay out of the log |
| [learners](design/learners.md) | Any replica pushes the committed log to learners, and Raft does not know them |
| [nearest-site](design/nearest-site.md) | The leader moves to the lowest round trip to a majority plus the mean to all voters |
| [takeover](design/takeover.md) | Learners keep their logs under a new cluster ID, without a copy or a restart |

## The path of a fill

| Entry | Decision or subject |
| --- | --- |
| [transport](design/transport.md) | Plain NIO, one write per loop iteration, and a spin time per loop |
| [replica-threads](design/replica-threads.md) | One writer for each piece of state, and what a replica keeps on disk |
| [threading-modes](design/threading-modes.md) | Three modes chosen at start-up replace sessions that migrated between threads |
| [command-encoding](design/command-encoding.md) | Varints and packed UUIDs, with exactly one encoding per identity |
| [number-formats](design/number-formats.md) | Scaled integers on the wire, and cash at a scale that needs no division |
| [overflow-bounds](design/overflow-bounds.md) | A bound per instrument excludes overflow without reading the row |
| [admission](design/admission.md) | The leader answers invalid commands and repeats without the log |
| [apply-path](design/apply-path.md) | What admission and apply cost the sequencer per fill, and two first gains |
| [apply-pipeline](design/apply-pipeline.md) | Workers compute only what stays true, and the sequencer does the rest |
| [fill-preparation](design/fill-preparation.md) | A batch passes through stages whose mutators are private |
| [prepared-amendments](design/prepared-amendments.md) | First amendments and openings are computed off the sequencer, by the same rule code |
| [recent-copies](design/recent-copies.md) | A cache of recent fills answers the copies from redundant gateways |
| [session-copies](design/session-copies.md) | Session threads remove a copy whose original is admitted or queued |
| [submission-order](design/submission-order.md) | The state keeps a client's rejections by sequence number, so retries keep their order |
| [fill-principal](design/fill-principal.md) | The principal of a manual fill is an index in unused bits of the log time |
| [fill-latency](design/fill-latency.md) | Where a fill's time goes; the log writer runs on the CPU of the disk's interrupt |
| [sync-timestamps](design/sync-timestamps.md) | Checking the log file with `access` removes a third disk request from each sync |
| [network-pacing](design/network-pacing.md) | Clients and the leader space their frames in proportion to the latency |
| [many-gateways](design/many-gateways.md) | The leader tells thousands of gateways how often to send |
| [sequencer-cpu](design/sequencer-cpu.md) | A loaded replica reserves one CPU for its sequencer |
| [frame-allocation](design/frame-allocation.md) | Frames, callbacks and results are reused instead of allocated |
| [garbage-collection](design/garbage-collection.md) | G1 with a fixed young generation and pre-touched pages |
| [concurrent-collector](design/concurrent-collector.md) | Shenandoah replaces G1, instead of moving the state off the heap |
| [large-books](design/large-books.md) | The heap is populated ahead with `madvise`, so page faults delay no fill |
| [two-cores](design/two-cores.md) | Lower inlining limits on small machines, where the compiler competes with the load |
| [memory-budgets](design/memory-budgets.md) | Requests are limited by the bytes that they can hold, not by counts per connection |

## Deduplication and storage

| Entry | Decision or subject |
| --- | --- |
| [deduplication](design/deduplication.md) | An index of fingerprints points into the history, where the stored key decides |
| [id-index-at-scale](design/id-index-at-scale.md) | Large indexes point to runs instead of blocks, and load in the background |
| [id-index-tiers](design/id-index-tiers.md) | A second packed table was built, and left out of the product |
| [day-replay](design/day-replay.md) | A gateway resends its day through a second client |
| [log-storage](design/log-storage.md) | The sync method, and a format that tells a torn write from corruption |
| [lost-log-segment](design/lost-log-segment.md) | The hard state records the compacted index, so a lost segment is detected |
| [state-transfer](design/state-transfer.md) | A checkpoint is a log command, and replicas pull identical files by name |
| [checkpoint-load](design/checkpoint-load.md) | Row threads append sorted rows and recompute the overflow bounds, which are not stored |
| [large-checkpoint-schedule](design/large-checkpoint-schedule.md) | Checkpoint intervals grow with the size of the last file |
| [damage-and-cold-files](design/damage-and-cold-files.md) | A table of block checksums ties each block to its file |
| [backups](design/backups.md) | Incremental backups, and offline ones that also apply uncommitted entries |
| [retention-by-command](design/retention-by-command.md) | History is deleted only by a logged command |
| [catalog-on-disk](design/catalog-on-disk.md) | Old cuts and marks names move to a sorted file that a checkpoint rewrites |
| [file-list](design/file-list.md) | The list of closed files moves out of the checkpoint |
| [bounds-and-deletions](design/bounds-and-deletions.md) | An inventory of everything that grows, deletes or overwrites |

## Bookings and the end of day

| Entry | Decision or subject |
| --- | --- |
| [corrections](design/corrections.md) | Revisions of a fill's chain are appended to the history, not kept in the checkpoint |
| [stateless-rejections](design/stateless-rejections.md) | A cancel must name the correction whose quantity it states, so a rejection needs no record |
| [corporate-actions](design/corporate-actions.md) | A worker computes a split or an expiry before its entry applies |
| [late-splits](design/late-splits.md) | A late fill is recorded unchanged, and its conversion as a further entry of the split |
| [staged-plans](design/staged-plans.md) | The leader plans a large action in rounds while fills go on, and commits it at one position |
| [retirement](design/retirement.md) | One booking per expired instrument moves its cash to a generated instrument |
| [opening-batch](design/opening-batch.md) | Opening positions load in batches under one identity |
| [attributes](design/attributes.md) | Commands carry attribute names, and the history their indexes |
| [dated-marks](design/dated-marks.md) | Marks have a time, and the leader restores a superseded version from the history |
| [end-of-day](design/end-of-day.md) | The client archives a date and verifies it against the cluster's totals before closing |
| [closing-dates](design/closing-dates.md) | One command closes dates, and carries the position up to which they are archived |
| [end-of-day-safety](design/end-of-day-safety.md) | After a refused closing, `eod` freezes the dates and appends to its archive |
| [defined-sources](design/defined-sources.md) | A source states in the log that it has finished a date |
| [trade-date-view](design/trade-date-view.md) | The client subtracts later-dated changes from the cut |
| [end-of-day-by-slice](design/end-of-day-by-slice.md) | `eod` reads the cut from its file, and workers divide only the exports |

## Cuts, streams and reads

| Entry | Decision or subject |
| --- | --- |
| [cut-design](design/cut-design.md) | Copy-on-write pages behind queues, without a table on the sequencer |
| [shard-count](design/shard-count.md) | Row threads are keyed by account; cold rows limit them, not a hot account |
| [cut-encoding](design/cut-encoding.md) | Rows have length descriptors and no trailing zeros |
| [encoded-pages](design/encoded-pages.md) | Pages of 256 rows stay in the encoding of a cut |
| [cut-latency](design/cut-latency.md) | Followers render, and clients fetch parts while they do |
| [cut-disturbance](design/cut-disturbance.md) | Why fills were slow for 100 ms after a cut request |
| [first-cut](design/first-cut.md) | A replica renders its real book a few times after a start |
| [old-cuts](design/old-cuts.md) | A faster replay rebuilds an old cut from a checkpoint and the history |
| [streamed-old-cuts](design/streamed-old-cuts.md) | The checkpoint's rows stream past a table of only the changed rows |
| [past-and-shared-cuts](design/past-and-shared-cuts.md) | Replicas log a past cut's description with its checksum; concurrent requests share a cut |
| [slow-link-downloads](design/slow-link-downloads.md) | Bytes of incomplete frames count as progress |
| [cut-format-2-reader](design/cut-format-2-reader.md) | Saved reader states give a cut of slices in key order |
| [cut-format-2-download](design/cut-format-2-download.md) | A worker fetches pieces while they render, and checks them against the root |
| [change-stream](design/change-stream.md) | The stream is a long poll for history pages |
| [live-book](design/live-book.md) | A live book gives the ordinary download the parts that it already has |
| [remote-cuts](design/remote-cuts.md) | Between machines a live book is the fastest way to a cut |
| [snapshots](design/snapshots.md) | A live book's rows are delivered after a comparison of digests, before any render |
| [position-reads](design/position-reads.md) | Why the read benchmark never finished, and how reads avoid wake-ups |
| [read-wake-ups](design/read-wake-ups.md) | Session threads poll longer, so sparse reads wait for no time slice |
| [read-indexes](design/read-indexes.md) | A Bloom filter per page, and hashes per part of the accounts, replace scans |
| [export-types](design/export-types.md) | Parquet columns have fixed decimal types, and Arrow tables narrower ones |
| [tables](design/tables.md) | Published cuts take their types from the reference data, and become visible whole |

## Shard servers

| Entry | Decision or subject |
| --- | --- |
| [sharding](design/sharding.md) | One Raft group decides every result, and shard servers hold the rows |
| [voters-without-rows](design/voters-without-rows.md) | Allowances per slice exclude overflow on voters that have no rows |
| [account-bitmap](design/account-bitmap.md) | A voter keeps one bit per account, in a copy-on-write tree |
| [watches-and-deferral](design/watches-and-deferral.md) | The leader logs the rows that a rule reads, and voters skip a command that lacks them |
| [feed](design/feed.md) | Each history record has a trailer with all that a table of rows needs |
| [plans-on-shard-servers](design/plans-on-shard-servers.md) | Shard servers receive the parts of a plan before its commit |
| [row-digests](design/row-digests.md) | Voters maintain a linear digest of each bucket's rows |
| [change-digest](design/change-digest.md) | A chained digest of the changes covers what the row digest cannot see |
| [slices](design/slices.md) | How a slice stores its rows and accounts, and keeps its summary current |
| [shard-server](design/shard-server.md) | It shares the replica's session code, and applies no change while it renders |
| [shard-heap](design/shard-heap.md) | Pages are pooled per row thread, not per slice |
| [sharded-cut-confirmation](design/sharded-cut-confirmation.md) | A cut's root is stored in the history, not in the checkpoint |
| [clearing-downloads](design/clearing-downloads.md) | Shard servers relay the reference data, each part through one server |
| [download-window](design/download-window.md) | A worker's streams share one window of open requests |
| [paged-reads](design/paged-reads.md) | A marker gives a read one position, and a server encodes up to 32 MB ahead |
| [verified-reads](design/verified-reads.md) | A copy answers only after two replicas have confirmed its digests |
| [slice-durability](design/slice-durability.md) | History is deleted only below a position that three copies hold |
| [slice-checkpoints](design/slice-checkpoints.md) | A copy encodes its rows in memory, and then writes them paced |
| [slice-repair](design/slice-repair.md) | A reloading copy has its own pipeline, which joins the first at a common position |
| [sharded-backups](design/sharded-backups.md) | A backup takes one copy of each retained slice file |
| [migration](design/migration.md) | Shard servers split the voters' checkpoint, and the voters then switch their rules in place |
| [migration-clients](design/migration-clients.md) | A client takes a cut's slices from its root, and moves its reads when a voter refuses one |

## Risk

| Entry | Decision or subject |
| --- | --- |
| [risk](design/risk.md) | A sparse matrix product for scenarios, and 128-bit sums for exact amounts |
| [risk-inputs](design/risk-inputs.md) | Scenarios move exchange rates, and splits travel in a file beside the cut |
| [declared-prices](design/declared-prices.md) | The user states the date of marks and what a price history has adjusted |
| [continuous-risk](design/continuous-risk.md) | What `risk watch` needed for a report every second |
| [risk-by-slice](design/risk-by-slice.md) | Workers write scenario vectors per slice, which add up to the same bits |
| [monitor](design/monitor.md) | The monitor follows the change stream, and queries the live marks when they change |

## Clients and input

| Entry | Decision or subject |
| --- | --- |
| [client-retry](design/client-retry.md) | The client keeps a session with every replica, and follows the one that announces itself |
| [client-fault-matrix](design/client-fault-matrix.md) | Each client was checked against each kind of fault |
| [python-client](design/python-client.md) | NumPy decodes exact decimals straight into Arrow buffers |
| [python-writes](design/python-writes.md) | Python posts columnar tables, and a dry run returns the encoded commands |
| [http-server](design/http-server.md) | Netty's codec with reads on demand replaces the JDK's server |
| [status-page](design/status-page.md) | What the page shows, so that it never looks healthy when fills are refused |
| [command-start](design/command-start.md) | Class-data sharing and JVM profiles shorten the start of a command |
| [csv-loading](design/csv-loading.md) | A parallel pass checks the whole file before a row is sent |
| [load-speed](design/load-speed.md) | What the loader's and the gateway's checks cost, and which speed-ups stayed |
| [small-loads](design/small-loads.md) | A small file looks up its names instead of fetching the tables |
| [ignored-columns](design/ignored-columns.md) | Unread columns were refused by their values; column mappings replaced that |
| [unsigned-files](design/unsigned-files.md) | A file without signs refuses columns that may hold sides |
| [column-mappings](design/column-mappings.md) | The user declares which values of an unread column are ordinary |
| [guessing-code](design/guessing-code.md) | Declarations made `csv` smaller, but not `fix-gateway` |
| [input-audit](design/input-audit.md) | Every FIX field and loader was compared with its specification |
| [fix-gateway](design/fix-gateway.md) | The inbound sequence number is stored only after the cluster's acknowledgement |
| [fix-report-capture](design/fix-report-capture.md) | A filter takes reports before the session layer can drop them |
| [fix-id-recipe](design/fix-id-recipe.md) | A fill ID is ExecID, direction and order, and the log holds each source's recipe |
| [fix-name-freshness](design/fix-name-freshness.md) | Replicas say when their tables changed, so a gateway never maps with old names |
| [kafka](design/kafka.md) | Each committed offset carries earlier offsets with their history tokens |

## Security and releases

| Entry | Decision or subject |
| --- | --- |
| [security](design/security.md) | One role per principal, with tokens on loopback and mutual TLS elsewhere |
| [account-reader](design/account-reader.md) | A restricted reader has a role of its own, so each read is opened deliberately |
| [tls-engine](design/tls-engine.md) | Replicas encrypt with BoringSSL, through Netty's direct buffers |
| [release](design/release.md) | One client jar, and checks that run the upgrade, the unit file and the alerts |
| [packages-and-ci](design/packages-and-ci.md) | A Maven repository in the release; which packages could not be run |

## Testing

| Entry | Decision or subject |
| --- | --- |
| [simulator](design/simulator.md) | Simulate the platform, and run the production code on it |
| [simulator-coverage](design/simulator-coverage.md) | Which code the simulator reaches, and what further checks found |
| [sharded-simulation](design/sharded-simulation.md) | Production shard servers run in the simulator, with tiny feed chunks |
| [mutations](design/mutations.md) | Planted bugs show which checks can fail |
| [fault-checks](design/fault-checks.md) | An independent checker replays the record of requests to real processes |
| [fault-checks-0.2.0](design/fault-checks-0.2.0.md) | The checker also covers streams, past cuts, backups and the end of day |
| [fault-checks-copies-and-learners](design/fault-checks-copies-and-learners.md) | It also covers copies, learners and progress during faults |
| [exceptions-to-the-promises](design/exceptions-to-the-promises.md) | A decision on each exception that the manual made to the five promises |
| [reproductions-0.4.0](design/reproductions-0.4.0.md) | All 303 reproductions of earlier faults ran before release 0.4.0; one showed a regression, now fixed |

## Measurements

| Entry | Decision or subject |
| --- | --- |
| [benchmark-method](design/benchmark-method.md) | Open-loop load whose fills are a function of a seed, so every answer can be checked |
| [bursty-benchmark](design/bursty-benchmark.md) | Bursts are a function of the clock, and a second gateway sends copies |
| [peer-cut](design/peer-cut.md) | The peer's cut keeps its order between cuts, which makes the comparison fair |
| [baseline](design/baseline.md) | The first commit that runs the main job |
| [release-0.1-figures](design/release-0.1-figures.md) | All figures of release 0.1 |
| [release-0.2-figures](design/release-0.2-figures.md) | All figures of release 0.2 |
| [scale](design/scale.md) | Twenty million rows, a full day and uneven traffic |
| [highest-rate](design/highest-rate.md) | Fills apply in spans; the disk then limits the rate |
| [saturation](design/saturation.md) | What limited the highest rate of 0.2.0, which missed its target |
| [fills-between-machines](design/fills-between-machines.md) | Latency of 0.2.0 on separate machines |
| [availability-table](design/availability-table.md) | Gaps and restarts of 0.2.0 on separate machines |
| [soak-results](design/soak-results.md) | Seven years of trade dates, and what still grew |
| [sharded-baseline](design/sharded-baseline.md) | Where the time goes at 100 million rows |
| [clearing-traffic](design/clearing-traffic.md) | What limited one leader under a clearing house's traffic |
| [clearing-size](design/clearing-size.md) | 500 million rows on 52 machines |
| [trading-day](design/trading-day.md) | Each step of a day at 100 million rows, on separate machines |
| [sites-across-machines](design/sites-across-machines.md) | Changing the voters and losing each of three sites under load |
| [release-0.4-figures](design/release-0.4-figures.md) | Every run on one machine, beside earlier versions and the peers |
| [release-runs-on-separate-machines](design/release-runs-on-separate-machines.md) | The remaining targets of release 0.4, up to the clearing size |
