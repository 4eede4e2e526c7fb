# A retention of 6M was six minutes

Found by a model tester of the operator's tools.

## Symptom

`cut retention 6M` set 360 seconds, after which closed history is deleted.

## Cause

The duration parser converted the unit to lower case.

## Fix

Every duration refuses `M`. Fully case-sensitive units, as proposed, would also break `30D`, which is unambiguous.

## Tests

`DurationsTest` failed before the fix.

## Cost

Scripts that write minutes as `M` must write `m`.
