# One unconfirmed cut kept a replica from rendering any other

**Found by** a model tester of cuts and streams, as a lead. It was reproduced in `CutServiceTest.cutThatNoOtherReplicaConfirmsGivesItsMemoryToTheNext`, not on real processes.

**Cause.** Cuts above half of the cache render one at a time, and the next waited for the confirmation of the previous. If no other replica had rendered that
one, and none had the heap to rebuild it, the wait never ended, and after 8 cuts the leader refused all as `overloaded`.

**Fix.** After a minute, a waiting cut displaces the unconfirmed one. That stays retained, and is rebuilt like any unconfirmed cut, under the check of the free heap.

**Rejected.** Rendering beside it exceeds the memory bound. Skipping only the cuts that two other replicas have confirmed does not help while one of three is down.

**Cost.** A rebuild of the displaced cut.
