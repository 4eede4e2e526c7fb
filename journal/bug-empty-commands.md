# Frames of empty commands exhausted the heap

A model tester of the HTTP API and the wire protocol found it: `http-python/empty-commands-exhaust-heap`.

**Cause.** A session's window counts bytes, but each of the 262,144 empty commands of a frame took about 100 bytes once parsed.

**Fix.** A frame with more than 32,768 commands is malformed, and is refused before parsing. The Java client splits at that
count. This is a new protocol limit, which no frame of bookings can reach.

**Test.** `SubmissionResultTest.frameOfEmptyCommandsIsRefused`.

**The limit per frame was not enough.** A second tester sent the same bytes as frames of 32,768 commands on 512 connections. Each
connection may have one frame, so a higher charge against its window would not bound their sum. `PreparationBudget` now limits the
prepared commands of a session loop to 1/32 of the heap. Further frames wait unparsed, except one batch per connection. A frame that has
started always finishes, because a copy may wait for its fills. `PreparationBudgetTest` covers the queue; the heap itself was checked with
the tester's script. A frame of commands that each end a batch, such as cut requests, still takes more than its reservation; not run.
