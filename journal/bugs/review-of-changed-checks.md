# Review of the checks that changed with staged plans, sharded backups and the monitor

A model reader that wrote none of the code read every change to an existing test, checker, fixture, CI step, promise and known issue since ab9d9fcc.
The question for each: is it as strict as before?

## Verdicts

| Change | Verdict |
| --- | --- |
| `ReferenceModel.mayBeUnknown` accepts `out_of_order` for a command other than a booking that applied under version 1 | The model was wrong: version 1 retains no result, and a second evaluation would undo a later update. No test showed that, so `AttemptOrderTest.retryOfAnUpdateOfVersion1IsUnknownAfterTheUpgrade` now does, and that the model refuses the answer for a later update |
| A third of the sharded seeds delete history, and confine disk faults to one failure domain | The limit is right: seed 23 had destroyed all three copies after a deletion, which `docs/slice-files.md` excludes from the promise. But only about 16 of 24 seeds could still damage every copy, so the test now runs 36. Half of those seeds, and `LostCopiesScenarioTest`, have since been made to damage two copies in different domains, which is promised too |
| Each seed must inject one kind of fault | Stricter. It adds to the drawn faults, and the coverage assertions are unchanged |
| Two thirds of the seeds stage nearly every action | Accepted. Fewer seeds plan inline, but `ShardedDifferentialTest` compares both ways at every position |
| `DeploymentTest` omits a file that disappears during its listing | As strict. Each directory must still have a file, and each file its mode |
| `ArchitectureTest` lists `StoredParts` and `SequencerCpuTuner` as adapters | Right. Only the adapters `CutFile` and `ReplicaProcess` create them |
| `.ci/run` runs its last steps concurrently | As strict. Its two functions were run on stub steps: a failure in the middle of a function, a nested function, a subshell or a pipeline, a SIGKILL and a missing command each gave status 1 |
| `BatchCommandTest`: the change digest adds the terms of deltas and removals | The digest is weaker by design: it no longer shows the order of those changes between two definitions in a bucket. The test is still exact, and the format is unreleased |
| `RebuildMemoryTest` has 5,000 rows instead of 1,000 | As strict. A rebuild reserves fewer bytes per row, and the second one must still be refused |
| `TopologyComparison` omits `DeleteHistory` | It was refused on shard servers before. `ShardedHistoryScenarioTest` and the sharded seeds cover it |
| Tests of refusals on a sharded cluster are gone: backup, `eod`, past cuts, deletion, Kafka, large splits | Each feature exists and has a test |
| The tests of aliases start at version 3, and `ShardedDifferentialTest` expects no aliased group to apply | As strict. A cluster that began with version 4, as every sharded one did, now rejects them, and the test asserts that. `DifferentialTest` runs both origins |
| d97dabb6: `LocalReplica` also waits for the directory's lock after a stop (read later, by another model that did not write it) | As strict. It changes no assertion, limit or workload. `kill` still signals every server before it waits, and the kernel releases the lock in the same exit step as the port, which it already waited for. A lock that stays held ends the wait after 5 s, and the next start is still refused. One defect, fixed: two threads that probed one directory, such as a kill and the shutdown hook, could get `OverlappingFileLockException` |
| Fixtures of formats 1 to 3 | Unchanged since their releases |

Each row that left `docs/known-issues.md` has a test of the right behaviour:

| Rows | Tests |
| --- | --- |
| Wrong reads and snapshots from a wrong copy or source | `WrongCopyScenarioTest`. It ends the alteration before the read, so that a repair can succeed; the seeds read during one |
| Fills wait for a large or late split | `StagedPlanScenarioTest.slowPlanDelaysNoFillEvenOfItsInstrument`. The scan still reads other instruments' fills, but no command waits for it |
| Earlier commands of a frame wait; a watch waits 30 s | `RowWaitScenarioTest`, with shorter limits than the expected failures had |
| No `eod` beyond cut format 1; no load without shard servers | `EndOfDayLimitTest`, `ShardSafetyTest` |

Six earlier relaxations are undone. `LogChecker` refuses a skipped command of an unsharded cluster. `CutDecoder` requires the requested format. `AnswerChecker` checks every account, and
accepts `cut_expired` only for a cut that may have expired. `DurabilityChecker` counts a majority of a real list of voters. Seeds with voter changes probe minorities.
`docs/guarantees.md` bounds the replay in numbers again, although the bound is larger than that of 0.3.0.

## Races

The new tests on real processes were read for sleeps, short timeouts, fixed ports, listings of live directories and assumptions about the leader. The seven classes for takeover, risk by slice,
the sharded backup and end of day, the status page and the monitor's events and figures passed on 3 cores and on 1 core of an overloaded machine, and the monitor's page on 8 and on 1.

Two races were found by reading, in the Python tests. Three tests took the leader from one `status`, which names none during an election. Others relied on SIGSTOP having taken
effect when `kill` returned. Both now wait for the condition.

`S3JobsTest.restatementResumesAfterEachWrite` failed once on an overloaded machine: its first upload of `incomplete.json` reported other contents, although the listing had no such object.

| Guess | Trial against SeaweedFS 4.18 | Result |
| --- | --- | --- |
| HEAD returns an object that was deleted | 1,026 cycles of PUT, list, DELETE, list and HEAD | Always consistent |
| The same, with `S3Mirror` and the test's proxy | 1,392 repeats of the failed step | No conflict |
| An upload whose response is late is visible without its metadata | 25,690 uploads from 12 threads on 2 cores | 39 got no response for 20 s, and 4 got HTTP 500. Each of the 39 was stored with its checksum, and the retry recognized it |

No trial gave the conflict. [Late S3 requests](late-s3-requests.md) has the cause of the stalls, and a reproduction of the message.

## The checks that changed with the migration

Another model reader that wrote none of the changes read those from d97dabb6 to the release. Four were weaker, and are restored.

| Change | Verdict |
| --- | --- |
| `StagedPlanTest` checks the recorded accounts instead of a retirement's allocations | **Weaker, restored.** Nothing tested the fix of the known issue any more. The count had flaked because it included the row threads' work, which the test now leaves queued. It is 1 MB for 20,000 holders and for 100,000, and the same with `-Xint`: 10 bytes per holder against the old limit of 100. With the persistent set put back it is 705, and the test fails |
| `ReferenceModel` takes `action_too_large` from the log | **Weaker, restored.** A leader that rejected every plan for that reason would have been believed. `LogChecker` now refuses the result unless a test has limited a heap, which no seed does |
| `docs/guarantees.md` on the replay | **Restored.** The default interval is that of 0.3.0 again, but the text had lost its total, and "at most 8 million apart" omitted two delays: the previous write and a staged plan. The worst case is 32 million. 0.3.0 promised 8, which was untrue during a write: its code could replay 16 |
| Two heap scenarios expect `rejected` with `action_too_large` instead of `unknown` | Stricter. One was an expected failure, and both still require that the action applies once there is memory |
| `CheckpointScheduleTest` sets `checkpoint_growth_limit` to 8 | As strict. The old cases keep their numbers, and new ones bound the default by the 8 million of 0.3.0 |
| `LearnerCommandTest` accepts a history token one position after the backup | The old test was wrong: the voter's checksum report follows the checkpoint. **The new bound had a race too**, which reading missed: 1 of 8 runs saw two more positions, and a voter repeats its report until it commits. The token must now name the backup's cluster, pass a later read, and lie between the positions of the two |
| Tests of `eod`, the fault check and the soak test define their sources or name them as finished | As strict. Two assertions of `UnfinishedSourceTest` changed: one expects a second warning, and one finds the same source at the next index. The tests that keep a date open define their sources too, so they do not pass merely because none is defined. The expected failure is now a test |
| `ShardedFixture` reads the history through `PartCursor` | As strict. That is what a shard server receives, and the rows are still compared after each command |
| `TopologyComparison` compares no slices and no digests before a migration starts | As strict. A cluster that starts sharded has them from its first command |
| `TopologyComparison` does not compare the results of migration commands | Accepted. The unsharded machine has no counterpart, and `MigrationDifferentialTest` asserts the result of each step |
| The model permits deferrals after any attempt at the drop | **Weaker, restored.** An unsharded voter could have deferred a command after a refused drop. `LogChecker` now checks that none precedes the drop that applied |
| The simulator accepts a cut of one slice, and a shard server that stops after `abandon` | Accepted. The first applies only before a drop. The second names two exceptions, applies only to seeds that abandon a migration, and ends before the final audit |
| Half of the seeds that delete history damage two servers instead of one domain, and `DOMAIN_LOSS` erases only those | As strict. Both cases are promised, and each kind of fault is required in both |
| Simulated render tasks are shorter above 64 slices | Accepted; see [simulated render time](simulated-render-time.md). It is a change of timing, but the model was wrong: it charged a whole task for each of 256 nearly empty slices. One seed in 40 changes. The limit of 500 ms is unchanged and still detects a timeout, and scenarios stall renders for seconds |
| `ChainModel` and `ReferenceModel` are split | Moves only: every line that did not move is a declaration or a qualified name |
| `S3JobsTest` has a timeout of 10 minutes, and its proxy stops at `Content-Length` | As strict. No assertion there was about time, and two new tests deliver late requests deliberately |
| `bin/check-faults --max-recovery` | Stricter. The other limits are unchanged |
| `bin/check-upgrade` | Stricter. It runs longer, compares one more cut, and still refuses any logged error, except the exit after `abandon`, whose text it requires. It deletes the backups between two upgrades, which it never restored |
| `.ci/run` | Stricter: it also runs the examples of `docs/bookings.md` |
| A lower load and a longer limit for `PromisesTest` below 4 cores | Weaker, and not merged. The known issue stays |
| Fixtures of the releases | Unchanged |

The new tests have no fixed sleep, no assertion on elapsed time, and bind no fixed port. `ReportPipelineTest` lists a live directory, but reads only names, and its booker is blocked until all four files exist.
The ports of added shard servers are reserved like those of a new cluster, and a shard server reloads the credentials at each handshake.
