# A name or ID was read as another

Found by a model tester of the connectors.

## Symptom

The symbol 5E2 went to instrument 500, an unknown broker number under `Account #` to the account with that ID, and `="0012"` was booked beside `0012`.

## Cause

The check for a clash knew only names of digits. Header normalization dropped `#`. The parser keeps quotation marks that do not start a field.

## Fix

A value such as 5E2 is always a name. Looking the name up first would not be enough, because an undefined 5E2 would still
become 500. Another formatted number that is also a name is refused as ambiguous. A final `#` declares names. An ID in
quotation marks is refused, not unquoted: earlier releases may have booked it with them, and its reload would then apply twice.

## Tests

`BrokerFileTest.doesNotReadSymbolAsExponent`, `doesNotReadBrokerAccountNumberAsId`, and a row of `refusesWhatItCouldMisread`. Each failed before the fix.

## Cost

Internal IDs under `Account #` need `--column account_id='Account #'`.
