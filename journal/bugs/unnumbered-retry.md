# Two guarantees need state that a caller has not supplied

A review of the documents' limits listed both. Neither has a fix in the cluster.

**An HTTP retry without `client_id` and `sequence` can apply a rejected fill after later ones.** A gateway that defines the missing account
and posts the same body again must get `applied`, because a rejection leaves the identity free. A retry after a lost response sends the
same bytes to the same state, and would have to get `rejected`. No rule can give both. Requiring the two parameters would break every
documented program, so the guide's example now has them. `HttpApiTest.retryWithoutSequenceAppliesNoFillAfterALaterOne` shows it as a known issue.

**Reads of the command line go backwards after a restore, without `--history-file`.** Each command is a new client, and a restored cluster
looks the same to it as a new one. A default file would make every command fail after an intended restore or a new local cluster, and
would need a writable directory. `cluster_id` in the configuration detects a restore, and the option also a rollback.
