# Change streams that started behind stayed behind

A model tester of stalls showed it (`stalls/late-streams-stay-behind`): 40 streams on a learner, 8 million positions behind at 250,000 fills/s.

**First attempt.** Each disk read of a stream was followed by the pause of the history writer's pacer. Without those pauses the lag
still grew, to 13.6 and 14.1 million positions in 30 s.

**Cause.** In 27 of 40 thread dumps of the two scan threads they waited for a direct read, and together they used only 0.56 cores. Each stream read
the same blocks for itself, so keeping up took 40 times the log's rate, about 500 MB/s. A page also waited longer than the client's first timeout
of 250 ms, after which the client sent it again to the same replica, which then scanned it twice or more.

**Fix.** One scan answers up to 16 waiting streams that start within its range, and leaves them at the same position. Every second scan
serves the lowest stream, so distant streams merge too. The client repeats a scan only on another replica. Streams within the cache have their own threads.

**Rejected.** A block cache for cursors: the case's streams were 0.9 million positions apart, about 50 MB, and served in turn they never get closer.

**Tests.** `HistoryServiceTest` counts scans, and `ReadTest.slowPageOfAStreamIsNotRequestedTwiceFromTheOnlyReplica` requests. In the case, the
largest lag is now 6.4, 4.6, 1.5 and 0.01 million positions after 5, 10, 15 and 20 s, at a load average of 70. The parts were not measured separately.

**Cost.** Four more threads, and a log sync may queue behind four reads of 128 KiB while streams catch up; not measured. Each stream still
filters every record, so the CPU limits the number of streams on one replica.
