# Marks of 0.1.0 stayed live over a later close

**Found by** a model review of upgrades; a model tester reproduced it with release 0.1.0.

**Cause.** Version 1 kept no load time, so the activation counted the live marks as loaded at that moment. A close with
an earlier `--as-of` never became live.

**Fix.** An activation from version 1 to 3 dates them at the last end of day before their position. Ordinary cuts would
give a closer bound, but a replay does not repeat their release, so a past cut could get other marks. The history has the
true time, but may be deleted.

**Test.** `MarksTest.marksOfVersion1YieldToALaterCloseButNotToOneBeforeTheirEndOfDay`; the simulator's `MarksModel`.

**Cost.** Until the first load, any marks dated after that end of day become live, as the last load did in 0.1.0. An
activation of version 2 keeps its released rule.

# `load marks` ignored an unused `--column`

**Found by** a model tester of the loaders. With `--column close=Close`, it loaded `Price` and exited 0. The loader never
checked its overrides, because two files share them. Each file now gets its own. Test:
`ValuationTest.marksLoaderRefusesAnUnusedColumnOption`.
