# An empty cell reset a field of a definition

Found by a model tester of the connectors.

## Symptom

An update with an empty currency moved a EUR instrument to USD.

## Cause

The loader kept a value only if its column was absent, and gave an empty cell a new definition's default.

## Fix

An empty cell keeps the value, for instruments and accounts. That removed the only way to clear a desk, so an empty `--value desk=` does it.

## Tests

`BrokerFileTest.updateKeepsValuesOfEmptyCells`. It failed before the fix.

## Cost

A script that cleared desks with empty cells must use `--value desk=`.
