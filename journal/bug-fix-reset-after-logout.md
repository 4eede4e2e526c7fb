# A FIX reset after the venue's Logout left no gap

Found by a model review of the documents' limits; a model tester added a gateway `EndTime` that precedes the venue's.

## Symptom and cause

A report that a venue creates after its Logout has a sequence number, and the reset discards it. The gateway took the Logout
as proof that the sequence was complete, even if it only answered the gateway's own.

## Fix

The gateway receives the same bytes with and without such a report, so it cannot detect one. Every reset of a used sequence
is therefore a gap, unless the operator states with `RuthvenTrustLogout=Y` that the venue creates none. This mirrors
`RuthvenTrustGapFills`. Logging on again before the reset was rejected: a closed venue refuses the Logon.

## Tests

`FixSessionTest.resetIsAGapUnlessATrustedVenueLoggedOut`. The seeded test sets `RuthvenTrustLogout=Y`, so that these gaps
cannot account for reports that it loses otherwise.

## Cost

One gap to reconcile and dismiss per reset, usually daily, until the setting is made.
