# An HTTP read of a desk stopped its replica

**Found by** a model tester of the HTTP API, as a lead.

**Symptom.** 500,000 rows with names of 250 bytes are 301 MB of JSON. The third such read stopped a real replica with a heap of 1 GiB. One with 1,500 MB survived.

**Cause.** The request reserves memory by the size of the replica's answers, which have each name once. The text repeats them in each row, and was in memory twice.

**Fix.** The text is formatted once to count its bytes, and again into the socket. A chunked response would save the first pass, but would drop the
`Content-Length` that clients receive today. A write that times out now closes the connection at once, so that a buffer cannot send its bytes twice.

**Test.** `HttpLimitsTest.deskReadDoesNotHoldItsTextInMemory`: the request allocated 2.7 times its text before, and 0.8 times, mostly short-lived, after.

**Cost.** Reads by desk or instrument are formatted twice.
