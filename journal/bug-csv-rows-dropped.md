# CSV rows were dropped, merged or cut short

Found by a model tester of the connectors. Cases: `connectors/carriage-return-drops-last-row`, `connectors/rows-above-header-dropped`, `connectors/unclosed-quote-drops-short-rows`, `connectors/quotation-marks-merge-rows`, `connectors/truncated-row-booked`.

## Symptom

A load exited 0 although it had booked 1 of 101 rows, none of a sorted file, or a price of 12 instead of 125.5.

## Cause

- FastCSV 4.1.0 kept its carriage-return flag inside a quoted field and then discarded the last record.
- The parser accepted a quotation mark that was still open at the end of the file.
- The check for merged rows counted separators per line, but two ditto marks spread one row's separators over two lines.
- Any 50 rows above the header counted as titles.
- Rows were checked only for too many fields.

## Fix

FastCSV 4.4.0 has the first fix, and an option that refuses an open quotation mark. `RowStructure` counts the separators
of the whole field against the row's own width; the header's width would miss files that omit trailing fields. `TitleRows`
refuses a row above the header that has a number and fits every required column. The tester proposed to refuse any row with
a value in every required column, but the title `Exported,today` above two columns has that too.

A last row is truncated if it has no line end and is narrower than the header and all other rows. A truncation inside the
last column is still not detected: the result is a valid file, and many editors write no final line end.

## Tests

Five tests in `CsvInputTest`, from `readsLastRowWithQuotedCarriageReturn` to `refusesTruncatedLastRow`. Each failed before the fix.

## Cost

A multi-line note with as many separators as a row is refused. A file with short rows and no final line end takes one more pass.
