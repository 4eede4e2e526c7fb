# A frozen replica cost a download five seconds for each file

Found by a model tester of the operator's tools. A follower was stopped with SIGSTOP after a backup had begun, and 20 tiny files took 111 s. Each file tried the sources
in the order of their first listings. A replica that downloads a checkpoint's files used the same list.

`Offers.listSources` now puts a source last once it has supplied nothing of a file. My first version did so after any failed request, and
`StateStoreTest.prefersFollowerAndResumesAtLeader` showed that this moves whole files to the leader. The source stays in the list, because it may have the only intact copy of a block.

Test: `BackupScenarioTest.sourceThatFreezesCostsOneTimeoutForAllFiles`. Cost: if each follower fails once, the leader supplies the remaining files.
