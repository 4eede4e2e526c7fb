# The upgrade forgot openings and splits of version 1

**Found by** model testers of determinism and upgrades. Case: `determinism/reversal-forgets-version-1-split`, and a script
that books an opening position under release 0.1.0.

**Symptom.** After the upgrade, an earlier-dated fill doubled an opening, a late fill missed all splits but the latest, and
a cancel after a split's reversal left shares at no cost.

**Cause.** Version 2 imported only each instrument's latest action, and its reversal removed the only trace of the others.

**Fix.** Activating version 3 imports the splits and openings of open dates from the history. A reversal no longer lifts the
limit on amending fills from before an action of version 1.

**Tests.** `TradeDateRulesTest.openingsAndAllSplitsOfVersion1HoldAfterTheUpgrade` and
`reversalOfASplitOfVersion1KeepsTheEarlierOne`.

**Cost.** The activation reads the history of version 1 between the first and last back-office booking of each open date,
and commands wait meanwhile.
