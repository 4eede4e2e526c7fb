# A half-written FIX map file was read as complete

Found by a model tester of the FIX gateway. A reload during a rewrite in place saw a truncated file, so a symbol lost its row or its
`price_factor` and was booked at the wrong price.

CSV has no end marker, and a quiet period cannot outlast a stalled writer. A reload therefore distrusts exactly the changes that a
truncation explains: a row that has gone, and a changed last row without a line end. Their reports are unbooked. Keeping the previous
row was rejected, because the operator may have removed it as wrong. The first read has nothing to compare, and waits until the file
has been unchanged for a second; a writer that stalled longer at that moment was at first not detected.

The store now keeps the names of all earlier reads, and a last row without a line end is never used. Refusing the whole file would
stop a gateway over one row. A new row that the writer has not reached cannot be detected: the file is then as if the edit had not begun.

Tests in `ReportBookerTest`: `truncatedSymbolMapIsNotUsed`, `symbolMapThatIsTruncatedAtTheStartIsNotUsed` and
`rowThatIsMissingAfterARestartNeedsConfirmation`. The cost is a final line end, and deleting a file to remove a row.
