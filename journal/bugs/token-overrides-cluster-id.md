# A history token overrode the configured cluster ID

**Found by** a model tester of the Python client, as a lead. The Java client had it too.

**Symptom.** With another `cluster_id` in its configuration, `ruthven positions` refused a real cluster, but read its rows once `--history-file` had a token
of that cluster. So did Python. After a takeover, a gateway that is pinned to the new cluster could continue on the old one.

**Cause.** Both clients took the token's cluster ID instead of the configured one.

**Fix.** If the two differ, every call fails as it does after a restore. An error from the constructor was rejected, because programs handle a restore where they call.

**Tests**, which failed before: `CutCommandTest.historyTokenDoesNotOverrideTheConfiguredCluster`, and its namesake in `test_client.py`.

**Cost.** None.
