# Two equal columns were refused

Found by a model tester of the connectors.

## Symptom

A file with `_price` and `Price` was refused although their values were equal.

## Cause

Both headers normalize to one name.

## Fix

Headers that differ in punctuation are accepted if every row agrees, apart from trailing zeros of a fraction. `1.500` does not equal `1.5`, because it may be 1,500.

## Tests

The `_price` row of `BrokerFileTest.booksWhatTheFileMeans`. It failed before the fix.

## Cost

One more pass over such a file.
