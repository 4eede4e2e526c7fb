# A live book stood still while its cut waited

A model tester of stalls showed it (`stalls/live-book-waits-for-cut`); the journal had recorded 17 s.

**Cause.** The book stayed at the cut's position until the checksum was confirmed, in order to repair its rows after a mismatch.

**Fix.** It waits at most 1 s for the position and 1 s after its render, and not at all for a download. A match still verifies the
rendered rows. After a mismatch that it has passed, it waits for the whole next cut, so that a wrong book still reloads.
Test: `LiveBookScenarioTest.advancesWhileItsCutAwaitsConfirmation`.

**Not changed.** No cut completes while only one replica serves: its checksum needs two replicas, which is the guarantee.
