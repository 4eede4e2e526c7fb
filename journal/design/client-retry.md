# Client retry

## Problem

After a failover the acknowledgement gap must stay under 50 ms, a client's commands must first apply in order, and
`rejected` must never describe a fill that was or will be applied. The choices below were made by reasoning and are
pinned by `SubmissionTest` and `ReadTest`; the rejected options were not built.

## Finding the leader

With one connection and redirects, a paused leader costs a client timeout, and every failover costs a handshake. The
client instead keeps a session with every replica and switches when one announces itself with a higher term. It trusts
only a replica's claim about itself: a partitioned follower with a high term cannot divert it. Liveness probes (after
1 s of silence, 2 s to answer) only replace dead sockets, so they can be generous.

## Order

Resending only the refused batch lets later batches overtake it. The client uses go-back-N with an attempt number, and
the leader refuses the rest of an attempt. Resending a whole window of 65,536 fills to a leader that has just said
"overloaded" would add to the overload, so after a refusal one batch probes, with a delay of 1 to 64 ms.

## A rejected retry

"The replica checks the identity first, so a rejection is final" is wrong in three ways:

1. Attempt 1 is still in a socket buffer of the same leader. Attempt 2, on a new connection, is rejected for an unknown
   account. The account is loaded, and attempt 1 applies. Because a submission names its term, this ends with the term.
2. Authorization precedes the identity check. A gateway that loses a source between two attempts gets `forbidden` for
   a fill that applied.
3. Some commands have no identity. A repeated `DismissPending` finds nothing pending because the first one succeeded.

All three are reported as `unknown` with the rejection's reason. Reporting every rejected retry as `unknown` is simpler,
but would turn each bad fill in flight during a failover into an operator's question.

## Concurrent reads

A minimum position keeps sequential reads monotonic, but two concurrent reads carry the same minimum and can return 20
and then 15. Retrying every such answer would be frequent, since shards answer out of order. Position reads therefore
complete in the order sent, and only an answer that is still older than its predecessor is sent again.

An acknowledgement does not replace the first read index: a deposed leader can answer `duplicate` from its applied
state, with a position older than what this gateway's previous process saw.
