# The status page dropped the leading zero of an hour

Found by the project's own browser test.

## Symptom

A cut at 03:05 was listed as `3:05:11`, so `StatusPageTest` failed only before 10:00.

## Cause

The page relied on the default hour format of the browser's Swedish locale.

## Fix

It asks for two digits.

## Tests

`StatusPageTest.operatorReadsAccountsAndCutsUnderMutualTls`, unchanged.

## Cost

None.
