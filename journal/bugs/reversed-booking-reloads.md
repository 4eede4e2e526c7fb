# A reversed booking loaded again as a successful duplicate

**Found by** a model tester of the connectors.

**Cause.** A duplicate had a reason for a cancelled fill, but none for a reversed booking.

**Fix.** Under version 3 it has the reason `already_reversed`, which clients of 0.2.0 know, and the loader fails the row.

**Tests.** `TradeDateRulesTest.splitIsReversedOnlyUnderItsExDateAndItsResendSaysSo`, `BackOfficeCommandsTest`.

**Cost.** A file with a reversed row no longer loads again with exit status 0.
