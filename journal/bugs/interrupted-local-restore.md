# An interrupted `restore --directory` refused its repeat

A lead of a model tester of the operator's tools, which another reproduced. A restore that was killed after it had written `cluster.properties`
left its marker, but the configuration counted as a used cluster, so the documented repeat said that the directory was not empty.

The log entries already show whether a replica has run, so the configuration now counts only if it has other replicas than the restore.
Test: `BackupRestoreTest.replacesAnInterruptedRestoreUnlessAReplicaHasUsedIt`. No cost.

Another tester killed a restore at its last sync: the marker was gone and the cluster ID not yet printed. The marker is now deleted after the
output. That order has no test in the project, because it needs a kill inside a system call.
