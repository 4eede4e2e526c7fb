# Past cuts held back their client's fills and new cuts

A model tester of the core requested 40 past cuts, and the same client's next fill waited 23 to 29 s. The leader refuses a past cut as `overloaded` while four are
unconfirmed, and a client's commands apply in order. `CutClient` now sends past cuts through a second client on the same thread, with the same history.
Test: `PastCutScenarioTest.pastCutsThatWaitForRebuildsDelayNoFillOfTheirClient`.

**Rejected.** A limit in the client does not help when other clients hold the four. **Cost.** One more connection to each replica, from the first past cut on.
A `CreatePastCut` that a program submits itself still keeps its order.
