# A restatement blocked `history delete --through-date`

**Found by** a model tester of the operator's tools, once at `disk_full`: after `eod --restate`, the guide's deletion failed with `history_not_archived`.

**Cause.** The command took the position of the date's latest revision, but a restatement does not advance the archived position.

**Fix.** It takes the first retained revision. Trying the revisions from the newest was rejected: once archived, a late restatement
would delete the history of later dates.

**Test.** `MarksAndHistoryCommandTest.deletionNeedsConsentToReleaseACut` now restates the date.

**Cost.** The history between the revisions stays until a later deletion.
