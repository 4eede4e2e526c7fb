# A reload after a change of symbol reported booked fills as rejected

Found by a model, while looking for other places with the mistake of `unknown-name-outside-log.md`.

## Symptom

`load fills` of a file that was already booked said `rejected` with `unknown_instrument` once the symbol had changed. An operator who
believes that books the fills again under new IDs.

## Cause

The loader resolved names itself and never asked whether the identity was booked.

## Fix

It sends the same placeholder as the HTTP endpoint, a fill of zero quantity with the row's identity, and converts the result with
`UnknownNames`. A lookup per row in the history was the alternative, but needs a round trip each and another path for groups.

## Test

`BrokerFileTest.doesNotRejectABookedFillAfterItsSymbolChanges`.

## Cost

Each row with an unknown name is now a logged, rejected command.
