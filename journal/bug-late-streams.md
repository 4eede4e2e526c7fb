# Change streams that started behind stayed behind

A model tester of stalls showed it (`stalls/late-streams-stay-behind`).

**One cause.** Each disk read of a stream was followed by the pause of the history writer's pacer, on one of two shared scan threads.

**Partial fix.** A page of changes uses the unpaced cursors of a rebuild, over at most 131,072 positions. Exports stay paced.
Test: `HistoryServiceTest`, which checks the kind of cursor, because a rate is no subject for a test.

**Cost.** A log sync may queue behind two reads of 128 KiB while streams catch up; not measured.

**Still open.** The case still fails: with 40 streams the lag grew from 8.0 to 13.6 million positions in 30 s, on a machine with a load
average above 100, while the control passed. The tester had measured 15.0 million under another load, so no gain is shown. Each stream
scans the same records on the two scan threads. A suspected second cause is that the client repeats a page after 250 ms while the first
scan still runs (`ReadTest.slowPageOfAStreamIsNotRequestedTwiceFromTheOnlyReplica`, a known issue).
