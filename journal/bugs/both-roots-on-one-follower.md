# Both root learners on one follower

`LearnerScenarioTest.learnersLeaveASourceThatBecomesTheLeader` fails if its workload also draws cuts of format 2: six seconds after the transfer, both roots use one follower.

A trace of the source selection shows no defect there. The first root takes the other follower 0.2 s after the transfer. Five seconds later that follower reports itself
as slow, so the root leaves it, as it should, and returns 1.2 s later. The test's assertion falls into that interval. Why the follower was slow was not examined.

The scenario keeps its original workload, with format 1. The random simulation draws both formats.
