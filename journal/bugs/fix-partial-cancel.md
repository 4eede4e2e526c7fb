# A partial FIX bust reversed the whole fill

A model review of the documents found this for CSV and HTTP; the FIX gateway did not read a cancel's LastQty either.

The gateway now passes the quantity in the cancel, and the state machine rejects a mismatch, so the report is unbooked. A lookup in
the gateway was rejected, because it shows neither a corrected quantity nor a fill that arrives later. Until state machine version 3
is active, the gateway resubmits the cancel without the quantity, and it is not checked.

`FixGatewayProcessTest.partialCancelIsUnbooked` and `ReportBookerTest.cancelHasEveryCheckThatTheClustersVersionHas` show it. The crash
test's cancels stated a quantity of 1, and now state their fill's. The cost is a second submission per cancel on an older cluster.
