# An update of one column reverted another

**Found by** a model tester of the connectors.

**Symptom.** Two overlapping `load accounts` or `load instruments` both exited with 0, and the slower one restored the
column that the other had changed.

**Cause.** The loader merged omitted columns from a read taken before it opened the file, and sent whole definitions.
`load positions` likewise defined the "missing" IDs of a cut from an earlier read. HTTP and `eod` send no definitions.

**Fix.** State machine version 3 has `UpdateAccount` and `UpdateInstrument`, which the state machine merges. The history
records the merged `PutAccount` or `PutInstrument`, so cut rebuilds and older clients need no change. `load positions`
states no field, which only defines a missing ID, and then compares the definitions again. A conditional write was the
alternative; it would fail loads that do not conflict.

**Tests.** `OverlappingUpdateTest`, `DefinitionUpdateTest`.

**Cost.** Two command types, and one status request per load. Until version 3 is active, the loader still sends whole
definitions.
