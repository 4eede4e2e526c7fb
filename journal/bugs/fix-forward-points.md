# Forward points without a settlement booked as spot

A model tester saw it once. `formatSettlement` returned before it used tag 195 if tags 63 and 64 were absent. Such a currency pair now has the key of SettlType 6.
Test: `ReportBookerTest.forwardPointsWithoutASettlementLackTheSpotKey`. The cost is a row in the symbol map for such a venue.
