# A Python stream followed its name to another instrument

A model tester of the clients found it. After a symbol moved, the stream delivered the other instrument's changes.

**Cause.** Each page sent the name, and the replica resolved it again.

**Fix.** `/v1/changes` returns the selected IDs in two headers, and Python sends those from the second page on.
Test: `test_stream_keeps_the_instrument_that_its_symbol_had`. No cost; a replica of an earlier release lacks the headers.
