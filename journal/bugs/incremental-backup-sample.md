# An incremental backup verified only a sample

A model reading the documented limits found it; a model tester of the operator's tools reproduced it on 0.2.0. Only 256 MiB of the linked files were read back, so a backup
could succeed with a corrupt one. The sampling is removed. Cost: the time of a backup grows with the retained history. Test:
`BackupOutputTest.replacesCorruptLinkedFileAmongGigabytesOfOthers`, whose sparse files would use up the sample in 50 of 51 runs.
