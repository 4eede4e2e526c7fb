# CSV rows were dropped, merged or cut short

Found by a model tester of the connectors.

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

## The first fix was incomplete

A model tester of this fix merged two rows with ditto marks when the first omitted a trailing field: the field then has fewer
separators than the merged row is wide. It also found a new false refusal, the title `As of,20260302` above a file of marks.

Counting separators cannot work, because the count depends on where the two marks stand. `DataRowMatcher` now asks of each
physical line what `TitleRows` asked of a title: would it be a data row? A record with two such lines is refused. A number that
is a compact date is no evidence of data.

`DamagedFileTest` damages 5,000 generated files and requires a refusal or every row. It refuted four successive versions:
a trimmed tab was a separator (seed 155); a second pair of stray marks hid a separator (1185); and a row above the header had stray
marks (1318), or a line break and a quoted tab (3957). The other tests are `refusesMergedRowsOfDifferentWidths` and
`skipsTitleWithCompactDate`. Only records with a quoted line break, and titles, pay for the check.

Not detectable: `-1,000` in a row that also omits its last field is a well-formed row with other values.

## A row that lost a field

A model tester of the connectors removed the quantity of a middle row. Its price was booked as the quantity, and its fee as the price, because only a last row was checked for its width.

Refusing every short row would refuse the writers that omit empty trailing fields. A row is now refused if it is the file's only short one, and the column after its read numbers
is numeric, so that both readings fit. The remedy is one separator. Several short rows still count as omitted fields. Tests: two refused and three accepted rows of `BrokerFileTest`.
A file with a short row takes up to two more passes.
