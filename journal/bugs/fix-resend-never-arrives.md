# A FIX resend that never came left no gap

Found by a model tester of the FIX gateway. A model review of the journal found the release of later reports.

## Symptom

11 of 3,011 and 2 of 3 fills were booked, with no gap, while the session stayed logged on. Later reports were booked after
5 s, so a cut could show a sale without its purchase, and nobody was told.

## Cause

A gap was recorded only when the inbound number moved. QuickFIX/J requests a range once per connection and then queues every
later message without a limit. `ReorderBuffer` had its own timeout, which knew nothing about gaps.

## Fix

`SequenceStore` alone decides which reports are released, and records the missing numbers before any report overtakes them.
`ResendMonitor` repeats the request, triggers that gap after 10 s on any number of connections, and after 30 s skips the
requested numbers, which empties QuickFIX/J's queue. Requests default to chunks of 2,500, so the first case books every fill.

Rejected without a trial:

- Reconnecting loops on a message that is always garbled, and turns received heartbeats into gaps.
- Skipping on time alone gives up a range that a dead link would deliver after the reconnect. The venue must have sent a new
  message since the last request.
- Removing the gap when the numbers arrive would hide that the cuts in between lack them.

The first version passed a Reject to the session layer, which does not queue one behind a missing number. Each rejected request
then left another number to request. The filter now logs a Reject and passes on a Heartbeat with its number.

The tester's related leads were real. A session without a Logon became a gap only at the next `StartTime`, after the day's
close; it is now one within 5 s of `EndTime`. A resend without OrigSendingTime stopped a chunked request.

## Tests

`MissedReportTest`, and `everyReportThatIsNeverResentIsInAGap` in `FixGatewayProcessTest` with a QuickFIX/J venue.

## Cost

Reports wait 10 s instead of 5 s behind a stalled resend. A resend that pauses for 10 s, or a stop during one, can leave a gap
that holds no lost report. A long resend takes one round trip per 2,500 messages.
