# A past cut at a retained cut's position expired

A model tester of the core found it. `CutCatalog.addPastCut` only added an alias to a retained entry, so the retention period still released it. From state machine
version 3 on, the entry becomes a past cut. Test: `PastCutScenarioTest.pastCutAtARetainedCutOutlastsTheRetentionPeriod`. No cost.
