# Bugs

Each entry has a bug's symptom, its cause, its fix and its test. A later entry may have replaced the fix; `docs/known-issues.md` lists what is open.
[The journal's index](../README.md) has the design decisions.

## Consensus and leadership

| Entry | Fix |
| --- | --- |
| [blocked-leader](blocked-leader.md) | A leader that admits, commits or applies nothing hands over |
| [distant-voters-never-safe](distant-voters-never-safe.md) | A link's shortest round trip counts as distance, not as delay |
| [stale-health](stale-health.md) | `safe_to_stop` rests on measured links and commits |
| [clockless-peer-agrees](clockless-peer-agrees.md) | A peer without a clock gives no reading |
| [empty-disk-adopts-foreign-cluster](empty-disk-adopts-foreign-cluster.md) | An empty disk takes a cluster ID only from a leader or a real vote request |
| [new-cluster-begins-with-version-1](new-cluster-begins-with-version-1.md) | The first Genesis waits for the status of every voter |
| [restart-during-election](restart-during-election.md) | After a restart, only an active majority can win the open election |
| [paused-leader-reuses-term](paused-leader-reuses-term.md) | Once a peer has restarted, a leader counts only an active majority |
| [kill-after-state-transfer](kill-after-state-transfer.md) | The resume record is lowered before the log is reset |
| [forced-corrupt-last-batch](forced-corrupt-last-batch.md) | The hard state records the synced blocks, and a shorter log is damage |
| [forced-disk-on-clone](forced-disk-on-clone.md) | A machine's identity includes its network hardware addresses |
| [forced-majority-ignores-member](forced-majority-ignores-member.md) | The first forced election needs the pre-vote of every responding voter |
| [stalled-disk-blocks-forced-election](stalled-disk-blocks-forced-election.md) | A voter with a stalled disk refuses only for entries that it has synced |
| [older-state-after-installation](older-state-after-installation.md) | The sequencer discards a state that is older than the installed checkpoint |
| [slow-load-repeats-download](slow-load-repeats-download.md) | A replica stores new entries while it loads a downloaded state |
| [both-roots-on-one-follower](both-roots-on-one-follower.md) | No defect: a root learner had left a slow follower |
| [learner-discards-log](learner-discards-log.md) | A learner repairs its log through a checkpoint, as a voter does |
| [learner-start-hides-damage](learner-start-hides-damage.md) | A learner keeps its damaged flag until it has caught up |
| [slow-catch-up-suspected](slow-catch-up-suspected.md) | Measurements of a suspected slowdown after a restart |
| [operator-and-consensus-leads](operator-and-consensus-leads.md) | The outcome of each suspicion about consensus and the operator's tools |

## Results, retries and order

| Entry | Fix |
| --- | --- |
| [attempt-fence-eviction](attempt-fence-eviction.md) | The leader evicts only clients whose entries have applied |
| [command-applies-after-timeout](command-applies-after-timeout.md) | A timeout ends every pending command |
| [forbidden-retry](forbidden-retry.md) | A retry without permission is `unknown` |
| [foreign-client-id](foreign-client-id.md) | Client IDs are bound to their principal |
| [forgotten-rejections](forgotten-rejections.md) | An evicted client leaves a tombstone |
| [group-conflict-position](group-conflict-position.md) | The log decides every conflict of a group |
| [isolated-leader-answers-retry](isolated-leader-answers-retry.md) | An answer without a log entry waits for a read index |
| [resend-after-failover](resend-after-failover.md) | A new leader repeats lookups that precede its term |
| [resend-overtakes-cancel](resend-overtakes-cancel.md) | A repeat is logged if an earlier command of its connection was unapplied |
| [retry-conflicts-with-repair](retry-conflicts-with-repair.md) | A retained rejection replaces a conflict |
| [replay-logs-duplicates](replay-logs-duplicates.md) | Only duplicates of recently amended fills are logged |
| [unknown-name-outside-log](unknown-name-outside-log.md) | A placeholder fill lets the log decide a fill with an unknown name |
| [unnumbered-retry](unnumbered-retry.md) | Open: ordered HTTP retries and monotonic reads need state from the caller |
| [update-reverts-column](update-reverts-column.md) | The state machine merges partial updates of a definition |
| [first-submission-is-duplicate](first-submission-is-duplicate.md) | Checks accept `duplicate` for a first submission |

## Amendments

| Entry | Fix |
| --- | --- |
| [amendment-arrival-order](amendment-arrival-order.md) | Waiting cancels are tried again after each change of their chain |
| [amendment-across-upgrade](amendment-across-upgrade.md) | A chain's earlier amendments are read from the history |
| [cancel-matches-wrong-contents](cancel-matches-wrong-contents.md) | A cancelled chain keeps its highest correction for comparison |
| [closing-forgets-first-attempt](closing-forgets-first-attempt.md) | The checkpoint holds each pending amendment's first attempt |
| [partial-cancel](partial-cancel.md) | A cancel may state a quantity, which must be the fill's |
| [partial-cancel-matches-correction](partial-cancel-matches-correction.md) | A pending cancel matches only a correction that it names or follows |
| [rejected-correction-loses-its-order](rejected-correction-loses-its-order.md) | A correction's first rejection is recorded too |
| [losing-correction-is-silent](losing-correction-is-silent.md) | The result, the loader and the gateway report a correction that loses |
| [long-pending-chain](long-pending-chain.md) | At most 1,000 amendments wait for one booking |
| [pending-cancel-reads-deleted-history](pending-cancel-reads-deleted-history.md) | Apply scans only segments that an open date keeps |
| [trade-date-positions](trade-date-positions.md) | A chain has contents per date, and records each date's difference |
| [dates-of-earlier-versions](dates-of-earlier-versions.md) | Activating version 3 repairs the open dates |
| [leads-of-bookings](leads-of-bookings.md) | The outcome of each suspicion about bookings |

## Splits, expiries and openings

| Entry | Fix |
| --- | --- |
| [split-units](split-units.md) | Every change has a trade date and a date of its units |
| [split-scan](split-scan.md) | A split reads only the positions that hold later dates |
| [correction-of-late-fill](correction-of-late-fill.md) | A fill that arrives after its split can be amended |
| [split-after-reversed-expiry](split-after-reversed-expiry.md) | A reversal keeps the units of each change |
| [expiry-skips-opened-row](expiry-skips-opened-row.md) | An expiry closes a later opening under its own date |
| [opening-and-rebooked-correction](opening-and-rebooked-correction.md) | A chain is ordered by trade date and then by original date |
| [opening-of-retired-row](opening-of-retired-row.md) | An opening is rejected if its row may have been retired |
| [rebooked-trade-loses-its-date](rebooked-trade-loses-its-date.md) | The rules read a rebooked trade's date from its ID |
| [reversed-booking-reloads](reversed-booking-reloads.md) | The resend of a reversed booking says `already_reversed` |
| [retired-rows-change-replay](retired-rows-change-replay.md) | The checkpoint names the instruments whose rows were retired |
| [upgrade-forgets-version-1-bookings](upgrade-forgets-version-1-bookings.md) | Activation imports the splits and openings of open dates |

## Marks and risk

| Entry | Fix |
| --- | --- |
| [marks-in-wrong-units](marks-in-wrong-units.md) | Every mark has a date, which decides its units |
| [marks-unloaded-before-cut](marks-unloaded-before-cut.md) | A command that names a version waits for commands that may unload it |
| [older-mark-row-before-split](older-mark-row-before-split.md) | A split between a row's date and its version's leaves no mark |
| [rebooked-split-divides-old-mark](rebooked-split-divides-old-mark.md) | A mark is in the new units if a split of that ex-date was in force at its load |
| [repeated-deleted-marks](repeated-deleted-marks.md) | A repeated load is a duplicate, also after its history is deleted |
| [undated-old-close](undated-old-close.md) | The loader asks for `--as-of`; later it required a date |
| [version-1-marks-stay-live](version-1-marks-stay-live.md) | Marks of version 1 are dated at the end of day before them |
| [released-eod-inverts-rounded-mark](released-eod-inverts-rounded-mark.md) | The old `eod` is told to omit marks that a split has rounded |
| [old-retired-symbol](old-retired-symbol.md) | The search samples older end-of-day cuts |
| [opening-counts-as-profit](opening-counts-as-profit.md) | Openings join the baseline, in the previous day's units |
| [reversed-opening-after-split](reversed-opening-after-split.md) | The baseline skips a split's continuations |
| [override-letter-case](override-letter-case.md) | An override in another letter case fails the report |
| [prices-newer-than-cut](prices-newer-than-cut.md) | Prices after a cut are checked against its marks and later splits |
| [proxy-column-ignores-split](proxy-column-ignores-split.md) | A column that names no instrument has the splits of its user |
| [risk-disowns-restored-cuts](risk-disowns-restored-cuts.md) | A retained cut proves the history common with an earlier cluster |
| [risk-figures-with-status-ok](risk-figures-with-status-ok.md) | A table of wrong figures, each now right or `incomplete` |
| [routine-events-stop-risk-reports](routine-events-stop-risk-reports.md) | Retirements and reversals stop no report |
| [reconcile-misreads-lines](reconcile-misreads-lines.md) | A quantity must equal long minus short, and lines are grouped by ID |
| [duckdb-mixed-scales](duckdb-mixed-scales.md) | Open: DuckDB rounds a wider column to the first file's type |

## End of day

| Entry | Fix |
| --- | --- |
| [eod-closes-date-during-load](eod-closes-date-during-load.md) | `eod` waits until the earlier dates' totals stop changing |
| [eod-closes-date-of-silent-source](eod-closes-date-of-silent-source.md) | A date closes only once every source has passed it |
| [eod-forgets-sources](eod-forgets-sources.md) | Resends and sources are remembered across leaders and closings |
| [eod-hides-late-fills](eod-hides-late-fills.md) | Late fills are counted for every date up to the extract's |
| [eod-at-limits-and-after-restore](eod-at-limits-and-after-restore.md) | `eod` reuses its intact cut, and checks its directory before closing |
| [eod-on-first-release](eod-on-first-release.md) | `eod` skips retirements under version 1 |
| [end-of-day-too-large](end-of-day-too-large.md) | The leader refused a pin whose cut no client could read |
| [extract-after-restore](extract-after-restore.md) | The replaced manifest supplies the marks version and the comparison |
| [restore-changes-extract](restore-changes-extract.md) | Replacing a later or different extract needs `--restate` |
| [restate-accepts-edited-archive](restate-accepts-edited-archive.md) | A restatement first verifies the archives |
| [restatement-blocks-deletion](restatement-blocks-deletion.md) | Deletion takes a date's first retained revision |
| [fill-of-closed-date-is-lost](fill-of-closed-date-is-lost.md) | `--rebook-closed-dates` books a missing fill under a derived ID |
| [rebooking-needs-history](rebooking-needs-history.md) | Rebooking can read the archives instead |
| [rebooking-into-reopened-date](rebooking-into-reopened-date.md) | The loader looks for the rebooked copy of every row |
| [archived-correction-conflicts](archived-correction-conflicts.md) | The archive reader stops at the line with the stated quantity |
| [archive-omits-cancel-quantity](archive-omits-cancel-quantity.md) | The loader refuses an exported pending cancel |

## Cuts, streams and live books

| Entry | Fix |
| --- | --- |
| [deletion-races-past-cut](deletion-races-past-cut.md) | The deletion carries its condition into the log |
| [download-after-rollback](download-after-rollback.md) | A download checks the watermark first |
| [format-1-part-limit](format-1-part-limit.md) | A cut beyond format 1's limit is refused with its counts |
| [past-cut-expires](past-cut-expires.md) | A request for a past cut makes a retained cut one |
| [past-cut-time](past-cut-time.md) | A past cut has the time of its last fill |
| [past-cuts-delay-fills](past-cuts-delay-fills.md) | Past cuts use a second client |
| [released-past-cut](released-past-cut.md) | A replica reports every rendered, unconfirmed cut again |
| [rebuild-across-version-3](rebuild-across-version-3.md) | The checkpoint after an activation is retained |
| [shared-cut-lacks-copies](shared-cut-lacks-copies.md) | A submission with copies shares no cut |
| [unconfirmed-cut-blocks-renders](unconfirmed-cut-blocks-renders.md) | After a minute a waiting cut displaces an unconfirmed one |
| [late-streams](late-streams.md) | Waiting streams share scans, and the lowest is served every second time |
| [rejected-split-in-stream](rejected-split-in-stream.md) | The stream has only applied entries |
| [stream-follows-name](stream-follows-name.md) | A stream resolves a name once |
| [stream-read-timeout](stream-read-timeout.md) | The position advances only when the caller has received the batch |
| [live-book-late-confirmation](live-book-late-confirmation.md) | A book adopts a cut's scales even after it has advanced |
| [live-book-of-closed-client](live-book-of-closed-client.md) | Each read checks that the client is open |
| [live-book-overflow](live-book-overflow.md) | A value that does not fit the preferred scales keeps its own |
| [live-book-waits-for-cut](live-book-waits-for-cut.md) | A book waits at most 1 s at each step of a cut |

## Shard servers

| Entry | Fix |
| --- | --- |
| [late-shard-registration](late-shard-registration.md) | A registration states the position at which its sender read the slice map |
| [slice-map-before-genesis](slice-map-before-genesis.md) | The slice map is unavailable before the first Genesis |
| [slower-copy-skips-its-checkpoint](slower-copy-skips-its-checkpoint.md) | A server downloads no file that its copy is computing |
| [stale-join-requests](stale-join-requests.md) | No feed waits at a join request from before the catch-up started |
| [power-loss-with-shard-servers](power-loss-with-shard-servers.md) | Power losses on real processes lost nothing |
| [oversized-history-record](oversized-history-record.md) | A command that exceeds a history record is rejected, and clients divide lookups |
| [waits-for-rows](waits-for-rows.md) | A waiting batch is divided before its first command that reads |
| [open-findings-of-sharded-clusters](open-findings-of-sharded-clusters.md) | The causes and outcomes of four findings |
| [independent-check-of-sharded-tools](independent-check-of-sharded-tools.md) | No loss or wrong answer; findings on very large actions and two messages |

## Storage, backup and restore

| Entry | Fix |
| --- | --- |
| [lost-log-tail](lost-log-tail.md) | The hard state names the newest segment, and a read error at the end is corruption |
| [unsynced-names-after-kill](unsynced-names-after-kill.md) | Opening a data directory syncs its names |
| [foreign-files-in-data-directory](foreign-files-in-data-directory.md) | A start deletes only files that it knows |
| [stray-checkpoint-file](stray-checkpoint-file.md) | Only sealed names count as checkpoints |
| [repairs-that-never-happen](repairs-that-never-happen.md) | Three repairs that were never attempted or never completed |
| [unconfirmed-version-1-file](unconfirmed-version-1-file.md) | A file without a checksum waits for a majority's listing |
| [unconfirmed-checkpoint-deletes-archive](unconfirmed-checkpoint-deletes-archive.md) | Only a confirmed checkpoint deletes from the archive |
| [archive-outage](archive-outage.md) | Reads of the archive time out, and open dates need none |
| [slow-archive](slow-archive.md) | Readers of closed history have their own threads |
| [mistyped-year-stops-archiving](mistyped-year-stops-archiving.md) | Only the segment of a far-future booking stays local |
| [frozen-source-slows-download](frozen-source-slows-download.md) | A source that supplied nothing goes last |
| [backup-deletes-scratch-files](backup-deletes-scratch-files.md) | A backup cleans only a directory that has its lock file |
| [backup-ignores-history-file](backup-ignores-history-file.md) | `backup` opens its client like other commands |
| [incremental-backup-sample](incremental-backup-sample.md) | Every linked file is verified |
| [offline-backup-deleted-history](offline-backup-deleted-history.md) | The replay needs only hot files |
| [offline-backup-missing-checkpoint](offline-backup-missing-checkpoint.md) | A backup may delete missing history in its own state |
| [offline-backup-old-checkpoint](offline-backup-old-checkpoint.md) | It falls back only if the log covers the failed checkpoint |
| [offline-backup-shared-cuts](offline-backup-shared-cuts.md) | The replica and the backup begin an entry through the same code |
| [interrupted-local-restore](interrupted-local-restore.md) | A restore is repeatable until a replica has run |
| [restore-directory-sync](restore-directory-sync.md) | `restore` syncs the directories that it creates |
| [restore-exceeds-disk](restore-exceeds-disk.md) | Closed dates go straight to the archive |
| [restore-guides](restore-guides.md) | The guides resend whole dates, and compare backups of all learners |
| [late-s3-requests](late-s3-requests.md) | A late request causes only a refusal; the timeouts came from the proxy of the test |

## Memory and overload

| Entry | Fix |
| --- | --- |
| [cut-exceeds-heap-reserve](cut-exceeds-heap-reserve.md) | The heap limit falls by the size of a large cut |
| [desk-read-exhausts-heap](desk-read-exhausts-heap.md) | A large answer is formatted into the socket |
| [empty-commands](empty-commands.md) | A frame has at most 32,768 commands |
| [page-copies-exhaust-heap](page-copies-exhaust-heap.md) | Admission and replay count the pages that they could copy |
| [past-cut-exhausts-heap](past-cut-exhausts-heap.md) | A rebuild reserves memory as its rows grow |
| [memory-full-after-snapshots](memory-full-after-snapshots.md) | The page pool returns its slabs |
| [late-heap-alert](late-heap-alert.md) | The alert fires at 65%, before fills are refused |
| [small-heap-profiles](small-heap-profiles.md) | The launcher limits the young generation to a third of the heap |
| [index-merge-pauses-apply](index-merge-pauses-apply.md) | Apply advances in step with a merge |
| [logged-retries-block-sequencer](logged-retries-block-sequencer.md) | A logged retry's identity is read in the background |
| [reversals-limit-fill-rate](reversals-limit-fill-rate.md) | Admission reads a reversal's original, and treats it as an ordinary booking |
| [unit-change-scan-blocks-sequencer](unit-change-scan-blocks-sequencer.md) | A worker scans before the entry applies |
| [blocked-log-prevents-exit](blocked-log-prevents-exit.md) | The process halts three seconds after a fatal error |
| [slowly-growing-state](slowly-growing-state.md) | Term starts, splits and retired IDs were measured, and stay unbounded |
| [leads-of-overload](leads-of-overload.md) | Three suspected hangs were none |

## Clients, HTTP and commands

| Entry | Fix |
| --- | --- |
| [invalid-call-stops-client](invalid-call-stops-client.md) | An exception at the start of a call fails only that call |
| [reads-of-shared-client](reads-of-shared-client.md) | Concurrent calls neither starve nor close each other |
| [unordered-reads](unordered-reads.md) | One predicate defines which reads are ordered |
| [learner-cannot-forward](learner-cannot-forward.md) | The client prefers the replica whose forwarding failed least recently |
| [slow-links](slow-links.md) | Partial frames count as liveness and progress |
| [token-overrides-cluster-id](token-overrides-cluster-id.md) | A token of another cluster than the configured one fails every call |
| [history-file-not-current](history-file-not-current.md) | The file is saved before each output, under a lock |
| [python-client-failures](python-client-failures.md) | Worker threads, interrupts and two other failures |
| [python-deadline-hides-cause](python-deadline-hides-cause.md) | A timeout keeps the replica's earlier failure |
| [python-stops-at-foreign-replica](python-stops-at-foreign-replica.md) | A refusal counts only from a majority |
| [json-exponent](json-exponent.md) | An exponent beyond 32 bits is status 400 |
| [json-synonyms](json-synonyms.md) | A null field hides no synonym, and synonyms must agree |
| [desk-letter-case](desk-letter-case.md) | All letter cases of a desk are one desk |
| [symbol-letter-case](symbol-letter-case.md) | Case counts if a spelling mixes it within a word |
| [months-read-as-minutes](months-read-as-minutes.md) | Every duration refuses `M` |
| [output-replaces-symbolic-link](output-replaces-symbolic-link.md) | An output refuses a symbolic link |
| [status-page-hour](status-page-hour.md) | Hours have two digits |
| [leads-of-clients](leads-of-clients.md) | The outcome of each suspicion about clients, HTTP and cuts |

## CSV

| Entry | Fix |
| --- | --- |
| [csv-rows-dropped](csv-rows-dropped.md) | Open quotation marks and rows of the wrong width are refused |
| [csv-name-read-as-id](csv-name-read-as-id.md) | `5E2` is a name, and an ambiguous number is refused |
| [csv-leading-zeros](csv-leading-zeros.md) | A number that may be a zero-padded name is refused |
| [csv-missing-value-as-id](csv-missing-value-as-id.md) | A marker of a missing value is no ID |
| [csv-original-id-of-another-kind](csv-original-id-of-another-kind.md) | An original's ID must be of the same kind as the fill's |
| [csv-equal-columns-refused](csv-equal-columns-refused.md) | Two columns of one name are accepted if every row agrees |
| [empty-cell-resets-definition](empty-cell-resets-definition.md) | An empty cell keeps the value |
| [load-advises-rebooking](load-advises-rebooking.md) | A pending cancel is compared by log position |
| [load-rejects-booked-fill](load-rejects-booked-fill.md) | A row with an unknown name is sent as a placeholder |
| [csv-contradicting-columns](csv-contradicting-columns.md) | Unread sides, flags and currencies were checked; column mappings replaced that |
| [csv-amendment-disables-checks](csv-amendment-disables-checks.md) | Those checks exempted only an amendment's own rows |
| [csv-instrument-qualifiers](csv-instrument-qualifiers.md) | They also read suffixes and security types |
| [csv-second-columns](csv-second-columns.md) | They also refused a second column that contradicts the first |
| [csv-unknown-side-words](csv-unknown-side-words.md) | They recognized a side column by its distribution |
| [csv-unread-shorts-and-originals](csv-unread-shorts-and-originals.md) | They refused unread short quantities and originals |

## FIX

| Entry | Fix |
| --- | --- |
| [refused-logon-loses-first-fill](refused-logon-loses-first-fill.md) | An unused sequence does not advance before a Logon |
| [fix-resend-never-arrives](fix-resend-never-arrives.md) | Missing numbers are recorded before any report overtakes them |
| [fix-reset-after-logout](fix-reset-after-logout.md) | Every reset is a gap, unless the operator trusts the Logout |
| [fix-trusted-logout-without-schedule](fix-trusted-logout-without-schedule.md) | Trusting a Logout needs a schedule |
| [unrecorded-fix-gaps](unrecorded-fix-gaps.md) | Three more ways to skip numbers record a gap |
| [fix-backlog-after-restore](fix-backlog-after-restore.md) | After a restore the backlog becomes unbooked |
| [fix-backlog-never-drains](fix-backlog-never-drains.md) | Waiting backlog files are booked together |
| [fix-batch-order](fix-batch-order.md) | A batch is submitted in the venue's order |
| [fix-partial-cancel](fix-partial-cancel.md) | The cancel states its quantity, and the cluster compares it |
| [fix-refused-amendment-order](fix-refused-amendment-order.md) | A withheld amendment is logged as a rejected command |
| [fix-early-leg-cancel](fix-early-leg-cancel.md) | An amendment of an unknown group waits in the gateway |
| [fix-leg-cancel](fix-leg-cancel.md) | An amendment of a spread's skipped form is unbooked |
| [fix-partial-leg-amendment](fix-partial-leg-amendment.md) | An amendment with another leg count is unbooked |
| [fix-side-codes](fix-side-codes.md) | A report is looked up under each Side code of its direction |
| [fix-side-code-orders](fix-side-code-orders.md) | That comparison moved into the state machine, with the order |
| [fix-same-side-orders](fix-same-side-orders.md) | A booked ID with another order is a conflict |
| [fix-identity-settings](fix-identity-settings.md) | The store records the ID settings, and refuses a change in an open date |
| [fix-settings-at-upgrade](fix-settings-at-upgrade.md) | Resends from before an upgrade were checked by their time |
| [fix-unread-tags](fix-unread-tags.md) | Settlement and exchange join the key only where they distinguish |
| [fix-forward-points](fix-forward-points.md) | Forward points give a currency pair another key |
| [fix-corrected-forward](fix-corrected-forward.md) | An amendment's settlement period starts at its original's date |
| [fix-half-written-map](fix-half-written-map.md) | The store remembers earlier names, and ignores an unterminated row |
| [fix-invalid-map](fix-invalid-map.md) | Reports are unbooked while a map is invalid |
| [fix-store-by-source](fix-store-by-source.md) | A store's directories are named by session |
| [fix-store-operations](fix-store-operations.md) | A replay checks and saves the history token |
| [fix-backup-host](fix-backup-host.md) | The initiator rotates its hosts after a connection without a Logon |
| [fix-metrics-stall](fix-metrics-stall.md) | Each metrics request has its own thread |

## Security

| Entry | Fix |
| --- | --- |
| [expired-certificate-resumes](expired-certificate-resumes.md) | Validity is checked on every connection |
| [revoked-replica-certificate](revoked-replica-certificate.md) | Clients read a file of revoked fingerprints |
| [retired-authority-issues](retired-authority-issues.md) | No certificate is issued from an authority that `ca.crt` lacks |
| [tls-key-limit](tls-key-limit.md) | The JDK's engine updates its key at half of the limit |
| [python-learner-without-tls](python-learner-without-tls.md) | Every address, a learner's too, decides whether TLS is required |
| [fix-plaintext](fix-plaintext.md) | An initiator needs TLS off loopback |
| [fix-certificate-checks](fix-certificate-checks.md) | An own filter checks the venue's certificate and name |
| [fix-proxy-host-name](fix-proxy-host-name.md) | Behind a proxy, the venue's name is verified |

## Tests

| Entry | Fix |
| --- | --- |
| [loosened-fault-checks](loosened-fault-checks.md) | Allowances of the fault check that the promises do not make were removed |
| [loosened-reference-model](loosened-reference-model.md) | The same for the simulator's model |
| [loosened-simulator-checks](loosened-simulator-checks.md) | The same for the simulator's checks |
| [review-of-changed-checks](review-of-changed-checks.md) | Each check that changed with the sharded tools was reviewed for strictness |
| [independent-check-of-0.4.0](independent-check-of-0.4.0.md) | No lost fill or wrong row under faults; three other bugs were fixed, and two slow recoveries are open |
| [probed-port-is-taken](probed-port-is-taken.md) | `PortReservation` holds the bound socket |
| [socket-test-race](socket-test-race.md) | Each end of the connection has its own queue |
| [fault-tests-on-two-cores](fault-tests-on-two-cores.md) | Two tests lacked CPU time; neither had a wrong answer |
| [simulated-render-time](simulated-render-time.md) | The simulator's cost of a render task scales with the slice count |
