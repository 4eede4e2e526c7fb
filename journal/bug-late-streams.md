# Change streams that started behind stayed behind

A model tester of stalls showed it (`stalls/late-streams-stay-behind`).

**Cause.** Each disk read of a stream was followed by the pause of the history writer's pacer, on one of two shared scan threads.

**Fix.** A page of changes uses the unpaced cursors of a rebuild, over at most 131,072 positions. Exports stay paced.
Test: `HistoryServiceTest`, which checks the kind of cursor, because a rate is no subject for a test.

**Cost.** A log sync may queue behind two reads of 128 KiB while streams catch up; not measured.
