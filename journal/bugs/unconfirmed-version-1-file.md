# A wrong version 1 history file was loaded while no peer answered

A model reader found it in [A lost log segment](../design/lost-log-segment.md).

**Cause.** The first load compared the files with the peers' once, and went on without an answer.

**Fix.** It waits until a majority has listed its files, and until every peer with other contents is outvoted. It publishes its own listing
first, or voters that start together would wait for each other. Test: `FileRepairTest.version1FileThatWasNeverListedIsComparedWithTheMajority`.

**Limit.** A file that no answering peer has yet cannot be compared. It is compared after the next checkpoint, as before.

**Cost.** The first load after the upgrade from 0.1.0 waits for a majority, without which the voter could not serve anyway.
