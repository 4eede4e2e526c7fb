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

**Not fixed.** A definition that release 0.2.0 has already logged after its newest checkpoint still replays as applied:
neither that checkpoint nor the log records which result was acknowledged. A checkpoint before the first restart avoids
the replay. The leader's check under version 2 reads applied state, so it misses a definition that is in flight
together with the cluster's first closing of a date, a retirement and a checkpoint.
