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

## Two more resets without a gap

A second model tester found both.

- The gateway's scheduled reset recorded the day's gap, and the venue's real reset came with a late Logon in the next, unused
  sequence. ResetSeqNumFlag is now a gap there too (`resetInTheFirstLogonOfASequenceIsAGap`), so such a venue has two gaps a day.
- With `RuthvenTrustLogout=Y`, the Logout of a venue's restart at noon completed the sequence. Under a schedule, only a Logout from 10 s before
  `EndTime` on does now (`logoutLongBeforeTheScheduledEndLeavesTheSequenceOpen`). Without a schedule nothing tells the two apart.
