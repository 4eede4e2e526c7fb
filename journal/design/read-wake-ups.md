# Sparse reads behind a blocked thread

100,000 row reads/s had a p99 of 0.3 ms in two runs and 1.0 in a third, but 2,000 account reads/s beside them had 2.8 to 3.2 ms. We first suspected large
accounts, but those read have 50 rows on average. The slow reads came about ten times a second and took 1 to 6 ms, like a time slice of the scheduler.

The session thread of the account reads blocked between them, because it polled for only 500 µs after an event. With 5 ms of
polling their p50 fell from 0.22 to 0.07 ms and their p99 to 0.40 ms. We did not trace what the woken thread waited behind.

The default is now 2 ms. A session thread therefore polls from roughly 1,000 requests/s on, which costs that replica a core. It
still never polls when idle or under a quota.

That default was timed only with 43 to 100 s of steal. Both kinds of read then had nearly the same p99, 1.5 to 3.2 ms.
