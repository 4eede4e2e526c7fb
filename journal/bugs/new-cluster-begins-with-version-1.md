# A new cluster could begin with version 1

**Found by** asking, for each known issue of versions 1 and 2, whether a new cluster can meet it.

**Cause.** A voter without a status counts as version 1, which is right for an upgrade. If one voter stopped or lost its link between the first election and the first genesis, that had
version 1, and the cluster booked under its rules until that voter connected.

| Option | Outcome |
| --- | --- |
| Ignore unconnected voters at the first genesis | A voter that `max_state_machine_version` holds back would be overruled or not, depending on a race |
| Log no first genesis until every voter has sent its status | Chosen. `bootstrap` needs every voter anyway, and a sharded cluster already waited |

**Wrong guess.** I expected a voter that is cut off from the start to show it, but no first election ended without that voter, so the interval is short.

**Test.** `UpgradeScenarioTest.newClusterLogsNothingUntilItKnowsTheVersionOfEveryVoter`.
