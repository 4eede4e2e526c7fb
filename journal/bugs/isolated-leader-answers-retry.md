# An isolated leader answered a retry from its stale state

**Found by** a model tester of the core, on real processes. An HTTP client booked a fill, cancelled it through a new leader, and sent it again
through the old one. It got a plain `duplicate`, and so took the fill for live.

**Cause.** Early results were sent without any quorum when their proposal had no logged command. The applied state is committed, but not
necessarily current, and only a client with a watermark was protected. The same held for `pending`, `conflict` and closed dates.

**Fix.** Such a proposal waits for a read index in its own term, or for the commit of a later entry. A lookup from before the term began was
already repeated. Test: `BlockedLeaderScenarioTest.isolatedLeaderAnswersNoRetry`.

**Cost.** A submission of only retries takes one heartbeat round longer, with no disk write, and a leader without a quorum no longer answers it.
