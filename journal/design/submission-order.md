# Submission order across retries

## Problem

A rejection reserves no identity. A client sent a 1-for-2 split of 101 shares, which was rejected, and a purchase of 1.
The results were lost. On the retry the purchase was a duplicate and the split applied: 51 shares instead of 102.
Commands without an identity, such as `PutAccount`, likewise applied a second time.

## Options

None but the last was built.

| Option | Assessment |
| --- | --- |
| Send a command that may be rejected alone | Any fill may be rejected |
| Let a rejection reserve the identity | A fill could not be resent after its account is loaded |
| Before resending, look up which fills applied | A round trip in every failover, and no answer for commands without an identity |
| Remember results in the leader's memory | Lost in a failover, which is when results get lost |
| Number each client's commands, and replicate the results | Exact |

## Decision

Fill IDs already answer the retries of applied bookings, so the state keeps only rejections and the results of other
commands, as ranges, until the client reports them received. A successful fill stores nothing.

The numbers are a trailer of the log entry: 12 to 17 bytes per batch, by the encoding. As commands they would have taken
log positions. As section headers they would have split the followers' batches at every change of client. Apply reads
the trailer first, because a checkpoint command ends its entry and must contain all of it, its own result included.

The leader decides a retry at admission, which needs the earlier attempts applied. A new leader has applied them anyway.
Within a term, a new attempt waits for one commit, and older attempts are refused from then on.

Commands that the leader answers without logging leave a gap in the numbers. A retry in a gap is normally a duplicate.
Otherwise it was forbidden or needed a newer version, may be allowed by now, and is answered `out_of_order`.

## Check

The simulator sends fills just before their accounts and checks each client's order. With the numbers stripped from the
frames, it reports the reordering (`SimulationTest`).

One of 900 seeds then gave `out_of_order` without a fault. The first guess was a failed lookup that hid a duplicate. That
can happen, and now fails the submission as unavailable, but it was not the cause. A fill of a closed date is answered early
only if the index still suspects its ID, which differs between replicas. Such a retry is now logged and gets `date_closed`.
