# The FIX store was not tied to its session

Found by a model tester of the FIX gateway.

## Symptom

A corrected `RuthvenSource` hid five unbooked fills. `--replay` booked another session's report without its price factor. A
report with another firm's TargetCompID was booked although the session rejected it.

## Cause

Unbooked reports, pending amendments and gaps were in directories named by source, the sequence numbers and the backlog by
session. The mapper never compared the CompIDs.

## Fix

All directories are named by session (`StoreLayout`), and the mapper refuses other CompIDs. Opening a store moves old entries:
a report by its CompIDs, from any source's directory; a gap to the first session of its source, or to the store's only one.
Old reports with other CompIDs stay listed under their source, because their session may no longer exist.

Naming by session alone would have moved the fault to a change of CompIDs, so a new session is refused while another has
entries in the store. Refusing every shared `FileStorePath` would have broken a usual QuickFIX setup.

## Tests

`StoreOwnershipTest`.

## Cost

Earlier releases do not list the moved entries.

## A regression of that fix

A second model tester ran two sessions that differ only in a SubID. The first to open took the other's report, and booked it without its price
factor. If another session has the same CompIDs, a report now moves only from the session's own source, and only if its SubIDs and LocationIDs
agree (`sessionsWithEqualCompIdsKeepTheirOwnReports`). Sessions that also share the source and the header cannot be told apart.
