# Deciding bookings without rows

## Problem

A replica with rows checks overflow by bounds, and reads a row when a bound fails. The bounds select only the method, so they may differ between replicas.
A voter without rows cannot read, so whatever replaces the bounds decides the result, and must be a function of the log.

## Allowances

Each slice has two allowances in the checkpoint. The existing fast path raised the bounds of a group's first members and then gave up at a later one, which was harmless.
With allowances it would charge those members twice or, after a rejection, for nothing. A batch and a single command would then exhaust a slice at different fills.

| Option | Cost |
| --- | --- |
| Check all, then charge all | A second pass over every span, and a scratch sum per slice |
| Charge while checking, and refund if a group fails (chosen) | Nothing for a span, whose checked fills always commit |

The general path charges and refunds in its check, and charges again in its commit. The random differential test did not find a planted omission of the refund;
`ShardedBookingTest` exhausts a slice on both paths for that reason, and does.

Nothing renews an allowance yet, because that needs slice checkpoints. A quantity scale of 8 and fills of 10,000 units exhaust 256 slices after 10^9 fills, and a busy
account's slice much earlier.

## A missing row is not a rejection

Throwing the ordinary `RejectionException` would be wrong in two ways:

- `TradeRules` catches it to leave a pending amendment pending. The fill would apply where an unsharded cluster attaches the amendment: another result, not a refusal.
- A rejection records the attempt of a correction, and an aliased group records its order before any rule runs. Both change later results.

So `RowReader` throws `MissingRowException`, which only `Ledger` catches. In a sharded state `HistoryRecorder` buffers chain records until the command's first other
record, and discards them at that exception. The bytes and their order are those of an unsharded replica. Staging each aliased group twice would have needed no buffer, but doubles
the cost of the FIX gateway's ordinary traffic. A cancel took 4,741 and 5,607 ns with the buffer, and 4,706 and 5,519 ns unsharded, measured as in `row-digests.md`.

`ShardedDifferentialTest` gives an unsharded state machine a command without an effect in place of each refused one, and requires equal results, history bytes and
digests afterwards. It found a planted failure to discard the buffer.

## What else a voter keeps

`hasRows` was derived from the rows at each load. It is now also a set of IDs in the checkpoint, which changes only at an instrument's first row.

No opening date is stored. An opening position always reads its row, so none can be booked, and the dates would be state that no test could reach. An opening or an action on an
instrument without rows could be decided without a read, but then a file of openings would load its first line per instrument and refuse the others. All are refused.
