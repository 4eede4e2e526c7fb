# The `eod` of release 0.2.0 wrote the mark 99.9999999999

**Found by** a model tester, as a lead. Reproduced with that release's tools against a version 3 cluster: a close of 100, and a 3-for-1 split of the next
date before `eod`.

**Cause.** Version 3 rounds the cut's mark, where version 2 omitted it. The released tool multiplies it by 3 for the positions by trade date.

**Fix.** That tool omits such marks unless their splits follow the answer to `ACTIVATION_POSITION`, which it asks for nothing else. Under version 3 the answer is now at least
the position of the last split that can round a mark. Current tools ask `VERSION_2_POSITION`. In the same run, the released `eod` then writes no wrong mark, and the current
one 100. Refusing old tools was not possible, because both speak protocol version 2.

**Test.** `ValuationTest.releasedClientIsToldNotToInvertARoundedMark`.

**Cost.** On such a day the released tool also omits the marks of other instruments with later-dated splits, because it takes one answer for all
instruments. `ReleasedEndOfDayTest` shows that as an expected failure.
