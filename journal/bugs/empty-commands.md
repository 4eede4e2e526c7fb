# Frames of empty commands exhausted the heap

A model tester of the HTTP API and the wire protocol found it: `http-python/empty-commands-exhaust-heap`.

**Cause.** A session's window counts bytes, but each of the 262,144 empty commands of a frame took about 100 bytes once parsed.

**Fix.** A frame with more than 32,768 commands is malformed, and is refused before parsing. The Java client splits at that
count. This is a new protocol limit, which no frame of bookings can reach.

**Test.** `SubmissionResultTest.frameOfEmptyCommandsIsRefused`.

**The limit per frame was not enough.** A second tester sent the same bytes as frames of 32,768 commands on 512 connections. Each
connection may have one frame, so a higher charge against its window would not bound their sum. `PreparationBudget` now limits the
prepared commands of a session loop to 1/32 of the heap. Further frames wait unparsed, except one batch per connection. A frame that has
started always finishes, because a copy may wait for its fills. `PreparationBudgetTest` covers the queue and `SubmissionPipelineTest` its use; the heap itself was checked with
the tester's script.

**Commands that each end a batch** took about 3,000 bytes and reserved 100. A reader's 32 frames of 32,768 cut requests left a real replica with a heap of 1 GiB
unable to answer a fill for 30 s, when the script gave up. The reservation now counts a batch for each cut, checkpoint, marks commit, corporate action and reversal. The first
version used the one budget, in which a large file of expiries would have held back the gateways' frames for seconds, so these frames have a budget of their own.
`SubmissionPipelineTest` fails without the count. The cost is one more pass over a frame that has commands other than fills. Each session loop can still exceed
that budget by one frame, which is at most 100 MB.

**That budget blocked administrators.** A model tester of the fix sent two such frames as a reader, and `load marks` and `load splits` timed out during the 50 s that they
took. Administrators now have a third budget. A single batch that waited only for its own connection's earlier frame, such as a marks commit, was also not tried again
when that was answered. Two more tests of `SubmissionPipelineTest` failed before. A large frame of boundary commands can still wait for those of its own kind of principal.
