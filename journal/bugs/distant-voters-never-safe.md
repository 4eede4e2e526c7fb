# Distant voters were never safe to stop

**Found by** a model tester of backups and upgrades, as a lead. I reproduced it in the simulator. It is a regression of [the stale health's fix](stale-health.md).

**Symptom.** With round trips above 150 ms, `safe_to_stop` and `safe_to_replace` stay false in a healthy cluster, so the upgrade guide waits for ever.

**Cause.** Every such round trip was taken for a queue.

**Fix.** The shortest round trip of a connection is its distance, up to 400 ms. A link counts as prompt within 50 ms of that, and a leader's `slow_link` leaves out the distance too. The detection of a saturated leader still uses the whole round trip.

**Rejected.** A limit that follows `election_timeout_ms`, which operators also raise for slow machines on fast links.

**Test.** `DistantVotersScenarioTest`, which fails without the fix.

**Cost.** A link that has had a constant queue below 400 ms ever since it connected passes for a distant one. After a route becomes longer, its link counts as delayed until it reconnects.
