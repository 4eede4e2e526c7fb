# A past cut at the position of a retained cut expired

**Found by** a model tester of the core: `cut create --at-position N` at an ordinary cut, and after the retention period "the cut was released".

**Cause.** Only a new or released entry became exempt from the period.

**Fix**, under version 3. A retained intraday cut becomes exempt too. **Test.** `RetentionTest.pastCutAtARetainedCutOutlivesTheRetentionPeriod`.

**Cost.** Such a cut stays until it is released or its history is deleted.
