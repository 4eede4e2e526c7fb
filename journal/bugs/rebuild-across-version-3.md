# Rebuilding a cut after the upgrade to version 3 stopped every replica

**Found by** a model tester of upgrades: from 0.1.0 through version 2 to version 3, then `cut get` of an uncached cut.

**Cause.** The activation imports splits from the history, which a replay lacks. Only the checkpoint after the upgrade from version 1 was
kept, so the rebuild crossed the activation, converted the marks differently and reported a divergence. `../design/late-splits.md` has the same
mistake for version 2.

**Fix.** The checkpoint after the upgrade to version 3 is kept too. A past cut at the activation itself has, by reading, the splits of the
position before it on every replica.

**Test.** `RetentionTest.noCutIsRebuiltAcrossTheUpgradeToVersion3`. **Cost.** One checkpoint file.
