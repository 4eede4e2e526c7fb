# A client never finished on a slow link

A model tester of exactly-once delivery found both cases. At 512 kbit/s a backlog booked almost nothing
(`exactly-once/slow-link-books-nothing`), and at 2 Mbit/s a desk read failed (`exactly-once/slow-link-desk-read`).

**Cause.** Only whole frames counted as signs of life. The client closed the connection, or asked another replica over the same link,
while its frame was still arriving.

**Fix.** A replica sends a heartbeat every 20 ms while a request arrives. The client's liveness checks count partial frames. For a query,
each 16 KiB of a frame that spans two ticks is progress. Counting any byte would keep a query on a replica that trickles; with the
doubling timeout, the required rate starts at 64 kB/s and halves with each attempt. After a slow answer the next query tries another replica.
The client's own unsent bytes are no measure of the uplink, because the kernel accepts megabytes.

**Tests.** `SlowUplinkTest`, `ReadTest.waitsForAnAnswerThatArrivesSlowly`.

**Limit.** Only a result is progress for the timeout of a command, so a frame of 256 KiB must cross within it: 70 kbit/s by default.
