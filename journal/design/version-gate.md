# The version gate

## Problem

Release 0.1.0 logged a state machine version but never raised it. A replica that met an unknown command type answered
`malformed` and carried on, so a rollback silently dropped an acknowledged booking. Nearly every fault found in 0.1.0
needs a changed rule or format, and replicas compare checkpoints byte for byte, so no fix could ship without a gate.

## Options

| Option | Outcome |
| --- | --- |
| One feature flag per change | Rejected: n flags are 2^n state machines to test, and nobody wants half of the fixes |
| An operator's command activates the version | Rejected as the default: a forgotten step would leave known wrong answers in place |
| The leader activates it when every voter reports support | Chosen. A setting lowers what a voter reports, which holds it back |

## Decisions

- The activation is a `Genesis` with a higher version, because 0.1.0 already stops there. A new command type would have
  been skipped.
- A `Checkpoint` follows in the same log entry. No history segment then has bookings of two versions, and the catalogs
  migrate at one known position.
- Support travels in the peer status, whose trailing bytes 0.1.0 ignores. It is forgotten when the connection closes, so a
  report counts only for its incarnation.
- The hard state's blocks carry the active version. 0.1.0 reads that file first and refuses it by name, before it can vote.
- Admission rejects a command of an inactive version, so the log never holds one. An undecodable committed command
  therefore means a newer release or corruption, and the replica stops.
- 0.1.0 refuses a `Hello` of another version and any trailing byte. The initiator dials with version 2 and, after a
  protocol error, again with 1. Remembering the answer per replica would save that second socket, but would keep a
  connection at version 1 after the replica's upgrade.
- Clients of 0.1.0 throw on an unknown reason code, so every new reason names its substitute, and the session rewrites
  results for them. Version 2 connections skip that step.
