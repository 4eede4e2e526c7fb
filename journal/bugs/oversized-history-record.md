# A long lookup stopped every voter

## Symptom

The first test that submitted fills by account name to a sharded cluster, with 16,384 names in one request, ended all three voters:
`invalid record: ... valueLength 77497`. The entry was committed, so each replica that applied it stopped. About 200 names in one
JSON request, or a reader's desk of 2 KB, would have done the same.

## Cause

A lookup is a `MarkRead`, which reaches the shard servers through the history, so its keys are in one record of at most 4,000 bytes. Every other
command limited its own size, each with a comment that says why. Nothing checked that a new command did.

## Fix

- `MarkRead` limits its keys and desk, and the client divides a lookup among markers, eight at a time.
- For the whole kind, `RecordLimit` rejects any administrative command that exceeds a record as `malformed`, before it has an effect and without a
  record, like one that does not decode. Bookings are recorded per member, with fields of bounded length, and only the leader issues watch commands.

The limit has the worst overhead, so it is 3,650 bytes, or 1,602 for a marker. No command of a released version reaches it: the largest are chunks and
commits of marks, which the test builds. So no logged command changes its result.

A limit at decoding was rejected: reports of rows and opening batches are far longer and never recorded whole, and a new command of that sort would silently become undecodable.
