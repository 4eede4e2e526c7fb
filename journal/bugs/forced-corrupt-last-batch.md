# `force-quorum` accepted a voter whose last batch was corrupt

**Found by** a model, as the remainder of [A loss at the end of the log](lost-log-tail.md), and wrongly listed as impossible to fix.

**Symptom.** A and B hold an acknowledged fill. All machines lose power, B's last batch is corrupt, and B and C are forced. The fill is gone.

**Cause.** A corrupt last batch was taken for a torn one, and the reboot had erased the resume record.

**Fix.** The two cannot be told apart, but nothing requires that.

1. Once a second, the hard state records how many blocks of the newest segment are synced. A shorter log is damage, whether the blocks are
   corrupt, zeroed or stale.
2. For a later batch, any remains of a write set a flag in the hard state. Until the replica has rejoined or resumed, it refuses `force-quorum`,
   and its offline backup needs `--allow-damaged-log`. This only adds a refusal, so the Spin model's runs still include the product's.
3. `force-quorum` skips a recovering voter that refuses, if a majority remains.
4. An offline backup also compares the log with this machine's resume record.

Tests: `LastBatchScenarioTest`, `LogTailLossTest`, and `ResumeMemoryTest`, which fails without the comparison of step 4.

**Rejected.** Calling a torn write damage would stop the cluster for good after a power loss that tears the writes of a majority.

**Cost.** One more sync of 8 KiB a second while the log grows, on its own thread, and 5 bytes of hard state, which earlier releases ignore. A write
that really was torn also causes the refusal; an empty replacement for the missing voter still ends the wait. A single voter that has lost a
recorded batch now needs an offline backup and a restore, where it used to continue without that batch.

## What no rule can fix

- **A disk that loses the writes of its last second without a trace.** It equals its own older copy in every byte. A second sync before each
  acknowledgement would double the commit latency and only move the problem to a disk that loses both writes. Expected failure:
  `LastBatchScenarioTest.voterThatLosesTheWritesOfItsLastSecondIsNotForced`.
- **An exact clone.** Take two runs. In one, B reboots and C is dead. In the other, B is cloned with its addresses, and the original and C
  are cut off. A and the forced B receive the same inputs in both, so they either refuse in both, which leaves `force-quorum` no use, or accept
  in both. The original B and C receive the inputs of an ordinary failure of A, and must continue. Time does not help, because the original
  need never stop. Expected failure: `ResumptionTest.exactCloneIsNotForced`.
