# An existing marks version was reported as unknown

A model tester of streams found it (`streams/superseded-marks-reported-unknown`).

**Cause.** Admission checked in the applied state that the version is loaded. A command that was logged but not yet applied then unloaded it.

**Fix.** A command that names a version (a cut, an end of day, a load with a base) waits while a marks commit, a closing of dates or a
restore is unapplied, and those end their batch. A retryable reason was rejected: a rejection is retained for the retry, and a new command
would lose its order. Test: `CutClientTest.cutNamesAMarksVersionThatAnUndecidedLoadUnloads`.

**Cost.** Such a command may wait for one commit. No format changes.
