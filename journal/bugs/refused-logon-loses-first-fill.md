# A refused Logon lost the day's first fill

Found by a model tester of the FIX gateway.

## Symptom

The gateway tried to log on before the venue opened, and later requested a resend from 2. No gap was recorded.

## Cause

The session counted the venue's Logout, number 1. The venue then reset and used that number for a fill.

## Fix

`SequenceStore` does not advance in an unused sequence until a Logon arrives. Testing only the phase, as proposed, would also skip the Logon's own number, because the phase changes after it is counted.

That fix was too narrow, as a model tester of the FIX gateway showed: a demoted primary refused three Logons in mid-session, the new primary used the same numbers for
fills, and 3 of 7 were lost without a gap. The number now never advances on a connection without a Logon
(`MissedReportTest.numberOfALogoutThatRefusesALaterLogonIsRequested`).

## Tests

`FixSessionTest.refusedFirstLogonDoesNotUseSequenceNumber` failed before the fix.

## Cost

A venue that does not reset after a refusal is asked for those numbers again, and its gap fill is listed as a gap.
