# Frames of empty commands exhausted the heap

A model tester of the HTTP API and the wire protocol found it: `http-python/empty-commands-exhaust-heap`.

**Cause.** A session's window counts bytes, but each of the 262,144 empty commands of a frame took about 100 bytes once parsed.

**Fix.** A frame with more than 32,768 commands is malformed, and is refused before parsing. The Java client splits at that
count. This is a new protocol limit, which no frame of bookings can reach.

**Test.** `SubmissionResultTest.frameOfEmptyCommandsIsRefused`.
