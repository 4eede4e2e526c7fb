# History is deleted only on request

**Problem.** 0.1.0 deleted a segment once its dates were archived and no cut needed it. The archive has bookings only, so
two ends of day erased who changed an account's desk. The remedy for a full disk freed nothing: files go at a
checkpoint, and a cluster that refuses fills never reaches the next one.

| Question | Options | Choice |
| --- | --- | --- |
| Which checkpoints stay | The base of each cut, as before: with a cut a minute that is all of them, and without cuts none. Every one at least 4 million positions after the last retained one | The first in each range of 4 million positions, and each end of day. It needs no counter and does not drift |
| What `cut retention` deletes | Only cuts; or history too | History too. Operators of 0.1.0 set it to bound their disks, and would have filled them after the upgrade |
| What a deletion covers | A prefix that stops at the first segment with an open date; or each archived segment below a position | Each segment. One fill with a mistyped year would otherwise block deletion for good |
| When files go | At the next regular checkpoint; or at once | `DeleteHistory` is a checkpoint, and the leader proposes one whenever the state says that it frees a file |

**Upgrade.** A version 1 checkpoint does not encode which files it retains. Applying the old rule at activation would have
deleted the last closed day, because dates close after their checkpoint. The lists are therefore derived when a version
1 checkpoint is taken or loaded, and activation keeps them.

**What broke.** Ten store tests assumed that a checkpoint followed by a cut is retained. Their script now pins its
checkpoints.
