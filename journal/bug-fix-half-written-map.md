# A half-written FIX map file was read as complete

Found by a model tester of the FIX gateway. A reload during a rewrite in place saw a truncated file, so a symbol lost its row or its
`price_factor` and was booked at the wrong price.

CSV has no end marker, and a quiet period cannot outlast a stalled writer. A reload therefore distrusts exactly the changes that a
truncation explains: a row that has gone, and a changed last row without a line end. Their reports are unbooked. Keeping the previous
row was rejected, because the operator may have removed it as wrong. The first read has nothing to compare, and waits until the file
has been unchanged for a second; a writer that stalls longer at that moment is not detected, which has an expected-failure test.

`ReportBookerTest.truncatedSymbolMapIsNotUsed` shows it. The cost is a restart to remove a row.
