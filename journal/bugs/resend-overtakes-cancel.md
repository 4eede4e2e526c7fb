# A resend was answered before its client's earlier cancel

Model testers of exactly-once delivery, of load under faults and of the connectors each found it. A file that cancelled a
booked fill and booked its ID again loaded with exit status 0 and no position.

**Cause.** `RetryMatcher`, `DuplicateDetector` and `CopyFilter` answer a repeat outside the log. We assumed that an answer from
committed state is final. Its status is, but its reason depends on the client's unapplied commands.

**Fix.** `EarlyResultGuard` runs once, as a batch enters the log. It has a repeat logged if an earlier command of its
connection, other than a fill, was unapplied at the lookup. Testing only for commands that are unapplied at admission would
miss a cancel that applies in between, so it compares log positions. `pending` and `group_partly_booked`, which a fill can
change, are always decided by the log. No copy is removed behind an unanswered command other than a fill.

**Not built.** Matching only the amended ID misses a cancel that names a correction. Waiting for the cancel costs a commit each time.

**Tests.** `SubmissionResultTest`, `CopyScenarioTest.copyReportsTheCancelThatItsClientSubmittedBeforeIt`.

**Cost.** Such repeats take a log position and a lookup on each replica; not measured. No format changes.

**A second cause.** A second run of the failed load exited 0 (`connectors/repeated-rebooking-succeeds`), because `RebookingCheck`
reported only a cancel that its own run applied. It now also reports a duplicate cancel whose position follows the fill's. That
costs a write of 8 bytes to a temporary file per duplicate. An array would have grown with the input.

The case `csv/cancel-and-rebook` showed the same fault now and then.

## Another client's cancel

A model tester of the booking rules submitted a new fill and then a resend, while a second client cancelled the resent fill. Although the new fill followed the
cancel in the log, the resend lacked the reason `cancelled` in 150 of 170 such cases. Status, position and rows were right.

**Fix.** A lookup is also outdated if its connection had any logged command unapplied, and any connection an amendment. Without the first condition, the
filter's false positives would log part of every replay, each with a disk read during apply. The two `resend...PreviousFill` tests of `CopyScenarioTest` failed before.

**Cost.** Under both conditions each repeat is decoded on the sequencer, and repeated amendments and conflicts are logged; not measured.

**That was the smaller part.** The tester's script still failed in 127 of 175 cases: its resends activate the copy table, and were removed just before the cancel was
admitted. We had guessed that this window was too short to matter. When a frame reaches its admission queue, its copies now become ordinary commands if one of them has been amended
since. That takes 1 MiB. `copyReportsACancelThatWasAdmittedWhileItWaited` fails without it, and the script passed three times, with 480 such resends.
The bursty benchmark at 20,000 fills/s, on one replica of a busy machine, had a p99 of 20, 13 and 11 ms before these fixes and 23, 10 and 23 ms after, alternately. That is within its noise.

**It stayed open** for a copy whose cancel is admitted after that point, while its connection has a backlog
(`simultaneousCopyReportsACancelThatPrecedesItsClientsPreviousFill`). Restoring copies works only before a frame's first batch is queued. Failing the frame
later would make redundant gateways retry at every quick cancel, and give HTTP a 503 without a fault. Changing the reason afterwards would report a cancel
that follows the client's next fill. None of the three was built.

**A model tester of these fixes found two more.** A reversal did not count as an amendment; it does now (`ConcurrentAmendmentTest`, which failed before). The other stayed open at first: a
follower can show a cancel before the leader has applied it, and another client's resend then lacks the reason (`resendAloneIsLoggedAfterACancel`). Dropping the first condition above
would fix it, but by calculation logs up to 0.8% of a replay beside live cancels, with a disk read in apply for each. An exact set of the unapplied amendments' IDs would avoid that,
but decodes every replayed fill on the sequencer, and misses a cancel that names a correction. Neither was built.

## The last two windows

**A cancel between two batches of a frame.** Admission now tests the copies that follow the frame's admitted commands before each batch. If one has been amended, the rest of the
frame is parsed again with its copies. The earlier copies precede the cancel, and keep their results. Holding the cancel back instead would deadlock two frames that each cancel the other's
copy. The table also forgot an amendment when another used its slot, so it now stores the slot's last amendment number; a collision costs only the second parse.
Tests: `copiesBetweenNewFillsReportACancelFromItsPositionOn`, `removedCopyStaysOutdatedAfterAnotherAmendmentOfItsSlot`.

**A resend without a new fill.** Any connection's unapplied amendment now counts. `RecentAmendments` is an exact map with positions, so it has no false positives. A cancel that names a
correction concerns only fills that were already amended, and those duplicates are logged whenever an amendment is unapplied. The first design also logged every repeated group; `DuplicateDetector` now marks
a group of unamended fills as it does a single one. Test: `resendsWithoutNewFillsReportUnappliedCancelsAndOnlyThoseAreLogged`.

**Cost.** About 3 MB on the leader instead of 1 MiB, by calculation. While an amendment is unapplied, the sequencer decodes each replayed fill, and replayed amendments and amended fills take a log position.

The first fault check with these fixes failed with a gap of 61.7 s against the limit of 60 s, on 32 cores with a load average above 100. Its replicas reported `slow_cpu` and held elections before any fault.
At a similar load the same seed then had gaps of 46.6 s without the fixes and 49.4 s with them. No run had a wrong result.
