# Cancels and corrections

**Problem.** Positions must not depend on the order in which a fill, its corrections and their cancels arrive, and a
checkpoint must not grow with the day. If 1% of a billion fills are amended, a map of chains has 10 million entries.

| Option | Outcome |
| --- | --- |
| Chains in a map inside the checkpoint | Not built: checkpoint size and restart time grow with the day. |
| Overwrite the fill's history record | Not possible: segments are sealed and identical on all replicas. |
| Append revisions to the history under derived keys | Chosen. |

An attached amendment gets a link record (root, depth). A fill gets a record per change of its chain's state, keyed by
(identity, revision), and the latest is found by galloping. The state combines with a logical or (cancelled) and a maximum
(depth, ID), which is why order does not matter. Only pending amendments are in memory. A counting filter keeps them off
the path of plain fills.

Two rules follow from order independence. A cancel of a cancel cannot be rejected, because it may arrive first, so it joins
the chain. And a pending correction freezes its instrument's units; otherwise it could be invalid by the time it takes
effect, after it was acknowledged.

**Cost.** Admission loads the original into the leader's cache. A follower, and the leader for a cold link or revision,
reads it from disk on the sequencer. This was not measured.

**Checks.** `ReferenceModel` recomputes every row from all bookings after each command, and agreed on 36,000 generated
commands. The test's coverage assertion failed at first: the generator had never produced a partly booked group. Jazzer ran
48,350 command runs and 841,077 checkpoints, 60 s each, without a finding.
