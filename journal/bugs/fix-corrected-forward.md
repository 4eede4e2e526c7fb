# A later correction moved a currency forward into the spot instrument

Found by a model tester of the FIX gateway's fixes. A forward of Monday for Thursday was corrected on Tuesday. The spot period was measured from the correction's
date, so Thursday counted as spot. It now starts at the original trade date that the amendment states.
Test: `ReportBookerTest.laterCorrectionOfAForwardKeepsItsKey`. No cost.
