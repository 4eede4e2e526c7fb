# A restart changed the result of an instrument definition

**Found by** model testers of streams, exactly-once delivery, bookings and load, independently.

**Symptom.** `eod --retire-flat-rows` removed an instrument's last row. Running replicas rejected a later change of its
units, but a replica restored from a checkpoint applied it. Acknowledged fills then vanished or had 100 times their
cash, or replicas stopped at the next cut.

**Cases.** `streams/retired-rows-lose-fill`, `streams/retired-rows-stop-all-replicas`,
`exactly-once/retired-rows-change-replay`, `exactly-once/retired-rows-lose-fill`,
`bookings/rejected-definition-applies-at-restart`, `bookings/restarted-replica-accepts-definition`,
`under-load/restart-loses-fill-after-retired-rows`, `under-load/retired-rows-diverge-replicas`.

**Cause.** The rule read `InstrumentTable.HAS_ROWS`, which survives a retirement in memory but is derived from the rows
at a restore.

**Fix.**

- State machine version 3 checkpoints the IDs of instruments whose rows were retired, and the rule reads that set.
- Version 2 checkpoints must keep their bytes. Once a date is closed, which every retirement needs, a leader under
  version 2 rejects each change of units before it is logged.
- When version 3 replaces version 2, the replicas' flags may already differ, so they cannot seed the set. If a date
  is closed, every defined instrument enters it.
- The activation position stays that of leaving version 1, which is what the conversion of marks asks for.

**Options rejected by reading.** Clearing the flag at retirement, or rebuilding the tables at activation, would let
units change under the scale cache and under effects that other threads have precomputed.

**Test.** `RetiredRowsTest`, whose four tests fail on the sources of 0.2.0.

**Cost.** A new state machine version, and a set of IDs in each checkpoint. On a cluster that had a closed date under
version 2, an instrument defined before version 3 keeps its units even if it was never traded.

## A definition that release 0.2.0 has already logged

**Found by** a model tester of the operator's tools, with a plain rolling upgrade: the upgraded replica replayed the
rejected definition as applied, and diverged at the next cut.

**No rule can decide it.** After a retirement and a checkpoint, restart one follower and transfer leadership, to that
follower in one run and to the other in a second run. The leader applies the definition in the first run and rejects it
in the second, yet the checkpoint and the commands are the same. Always rejecting would change the results of a cluster
that was restarted and then accepted new units.

**Fix.** `Version2Units` never guesses. For an instrument of the restored checkpoint that has no rows, once a date is
closed:

1. `server.unit_change_results` decides, if it lists the instrument.
2. If a retirement of an open date removed its rows in the definition's own term, the leader had not been restored since,
   so the result is `rejected`.
3. Otherwise the replica stops before the command, and names the instrument and the setting.

The leader under version 2 now also refuses new units while the instrument has rows, which covers a closing, a retirement
and a checkpoint that are logged but not applied. If even the instrument's first fill is still unapplied, the definition
enters the log, and step 2 or 3 handles its replay.

**Options rejected by reading.** Fetching the result from a peer fails when all replicas were stopped. Searching all
history for retirements fails once it is deleted, and cannot tell whether the leader had restarted.

**Tested on real processes**, from release 0.2.0: a rolling upgrade (it diverged before this fix); a cluster whose replicas
had stopped with `DivergenceException`, which resumed with the confirmed cut's bytes; and the same after a change of
leader, which asked for the setting and then resumed. `RetiredRowsTest` has the four `replayUnderVersion2` tests.

**Cost.** An upgrade without the documented backup can stop a replica until the operator supplies the setting, also for
an instrument that was never traded. An offline backup has no settings, so it fails at such a definition. A 0.2.0
cluster that has served with the wrong units and checkpointed them still needs a restore.

## That fix stopped ordinary upgrades

**Found by** a model reviewer of the fix. Once a date was closed, new units for any instrument without rows stopped the upgraded replica, even
if it had never traded. I had rejected the history and the peers because each can fail, although they rarely both do.

**Fix.** Step 2 now reads all the history of version 2, if it is retained, readable and at most 100 million positions long. Without a retirement
of the instrument, the result is `applied`. At step 3, a replica with other voters requests a checkpoint, which a 0.2.0 leader also grants, and
installs it once two replicas offer the same bytes. One copy could come from a 0.2.0 voter that has replayed wrongly. Tests: `RetiredRowsTest`,
`UnitChangeReplayTest`.

**Rejected.** The absence of the generated cash instrument proves nothing, because a retirement of rows without cash generates none.

**Cost.** One scan of the history, or one checkpoint and its download. The setting remains for a cluster in which no voter knows the result.

## A wrong checkpoint of 0.2.0 cannot be repaired

A replica of 0.2.0 that replays the definition as applied also rewrites its open history with that result, and its next checkpoint seals both. Those
are the files that the first run of "No rule can decide it" writes correctly. The answer that the client received is on no disk, and the
compaction then deletes the log. Expected failure: `RetiredRowsTest.checkpointWithWronglyReplayedUnitsIsRepaired`.
