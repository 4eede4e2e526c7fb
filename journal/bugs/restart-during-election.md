# A restart during an election by all voters

**Found by** the model of voter changes (`journal/design/voter-changes.md`, counterexample 1), not by a run. It needs no change of the
voter list: with five fixed voters, three restarts on old disks and a rejoin during one election give a term two leaders. No lost
entry was shown. Three voters are not affected, because a rejoin needs the candidate.

**Cause.** The quorum of all voters is sound only if the counted incarnations ran at the same time, so that at most f of them had an old
disk. `Leader` stopped relying on that quorum after a peer's restart. `Candidate` did not, and started its leader without that knowledge.

**Fix.** A restart during the open election restricts it to an `ACTIVE` majority, and the leader inherits the restriction. Otherwise the
election times out and the next one skips terms. That costs one election timeout, only when no majority is `ACTIVE`.

**Test.** `RecoveryTest.electionByAllVotersCountsNoIncarnationThatStartedDuringIt` fails without the fix. It checks the rule, and does not
replay the whole counterexample.
