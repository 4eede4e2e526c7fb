# A resend from an archive cancelled a whole fill

**Found by** a model tester of the operator's tools. A cancel of 3 waited, and never matched its fill of 700. Loaded from the archive
after a restore, it removed the fill.

**Cause.** History lines had none of a cancel's checks.

**Failed attempt.** Writing the quantity changed nothing: a history record holds a cancel in its version 2 form, which released clients can read.
Adding the account and instrument would make existing archives differ from their history, and older archives lack them anyway.

**Fix.** `load fills` refuses an exported pending cancel.

**Test.** `RestoredExtractTest.archivedPendingCancelIsNotLoaded`.

**Cost.** Such a date needs the source's own file.
