# The simulator's checks had been loosened

**Found by** a model reader of the git history: each had been relaxed after a failing seed.

| Check | It accepted | Now |
| --- | --- | --- |
| `ProgressCheck` | A rejected fill; any failure of a cut that might have expired; 8 s for a slow link | It repeats a probe until a fill applies and a cut is downloaded, excuses only `cut_expired`, and allows the target of 2 s |
| `AnswerChecker` | Any error of a download that overlaps a past-cut request; only the first history page, without a position that the page splits | Only `cut_expired`, which was true before that request; every page and entry |
| `SimulatedReplica` | Corruption left in any scratch file; a reload for each corrupt block | A checkpoint seals the open history and index, which must then be repaired; a corrupt log block allows no reload |

Only the slow link then failed. It is rare among ordinary seeds, so I forced it onto the leader in a temporary copy, from seed 8,500,000.

| Change | Failed |
| --- | --- |
| None | 23 of 2,000: a fill took up to 2.6 s, or a later read 275 ms |
| Followers ignore the leader's stated silence limit while its statuses are late | 23. Wrong guess: the start-up extension does not use that limit |
| They skip any extension of the election timeout instead | 8 |
| The same, triggered by the round trip; clients avoid a replica that reports an old term | 5 |
| The round trip also counts silence; a voter whose links are all delayed tells readers that it is slow | 1 of 3,000 |
| A replica that stops serving fails its waiting reads at once | 0 of 6,000 |

**Cause.** A saturated link looks like repeated stalls, so the cluster extended its election timeout to 1 s just when it needed the election.

Tests: `SaturatedLinkScenarioTest`, and the check itself. Only a timeout changed, which the Spin model leaves arbitrary.

**Cost.** On links with a round trip above 150 ms, an unanswered leader gets only the configured election timeout.

## One restored check was stricter than the promise

Fresh seed 8056576 got `unknown` with `out_of_order` for a retried correction. Its first attempt had been rejected under state machine version 1, which
retains no result, and the retry followed the upgrade. Retention is promised from version 2 on, and evaluating it again could apply it out of order.
The model now allows that answer for exactly the commands that version 1 rejected. `AttemptOrderTest.retryOfARejectionOfVersion1IsUnknownAfterTheUpgrade` scripts the
sequence, and shows that the model still refuses the answer for a later rejection.
