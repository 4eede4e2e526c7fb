# A rollback under a paused leader reused a term

A model tester of consensus found it: `consensus/paused-leader-reuses-term`. A client's lost position and term were valid again, so it got
no `history_conflict`.

**Cause.** Only an election skipped terms. A leader that slept through a later term and its rollback continued with the quorum of all
voters, and the next ordinary election took that term again.

**Fix.** Once a peer has restarted in its term, a leader counts only an `ACTIVE` majority. If all voters would give more, it starts an election
that skips. So does a leader that is forced, which had the same gap. This must precede the commit of the `JOIN`s, after which no
voter can tell. The Spin model now lets a leader campaign, and passes. Test: `RecoveryTest.rollbackUnderAPausedLeaderReusesNoTerm`.

**Wrong guess.** "A term that was skipped is safe": its leader can sleep through the next term just as well.

**Cost.** One election when a majority restarts within the leader's quorum timeout, or a leader is forced.
