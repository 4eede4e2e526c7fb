# A partial cancel reversed the whole fill

**Found by** a model tester.

**Cause.** `Cancel` had no quantity, so CSV and HTTP dropped it.

**Fix.** Under version 3 a cancel may state a quantity, which is checked like its account: otherwise `original_mismatch`.
The sign is ignored, because brokers write a bust with either. The history entry omits the quantity, so older readers decode it.

**A wrong first fix.** It did not store the quantity at all. A model tester of the fix showed that a cancel repeated with another
quantity was then a `duplicate`, so a full cancel after a pending partial one was dropped. The quantity now follows the
entry in the cancel's own record, and the repeat is a `conflict`.

**Tests.** `BrokerFileTest.partialCancelDoesNotReverseWholeFill`, `TradeDateRulesTest`.

**Cost.** One command type. Until version 3 is active, the quantity is still dropped.
