# Threads of a replica, and what is kept on disk

## Problem

A fill must be acknowledged in under a millisecond, of which the disk takes about 0.3 ms. Waking a blocked thread costs
about 25 µs in these virtual machines and a loopback TCP write about 10 µs, so the number of hand-offs and system calls
decides the rest. The same code must run on one thread in the simulator.

## Decisions

| Question | Options | Choice and reason |
| --- | --- | --- |
| Where does apply run? | Own thread, as in Aeron Cluster; the Raft thread | The Raft thread ("sequencer"). It saves two hand-offs, and the identity index gets one owner, so admission and apply share it without a lock. The price is that one thread bounds throughput. A poll applies at most 128 KiB, so heartbeats continue during a replay. |
| Where do client sockets live? | The sequencer; session loops | Session loops. On the sequencer they gave a median of 2.5 ms instead of 0.85 ([fill-latency.md](fill-latency.md)). With fewer than 4 cores they do share its thread. |
| Who reads the disk for a retry? | Every replica at apply; a prefetch on every replica; the leader before the log | The leader. 2,500 retries a second at about 0.1 ms each would take a quarter of every sequencer. An applied original is committed, so the answer is final and needs no log entry. Apply still checks each identity, which catches a retry whose original was in flight. |
| How does a retry keep its order? | Sequence numbers in the replicated state; term and attempt in the frame | Term and attempt. They need no replicated session table. The term also stops a frame that waited in a paused leader's socket from applying after its retry was rejected. |
| What is stored for a cut? | A file for each; a base every k cuts; nothing | Nothing. A checkpoint is a log command, so checkpoints and history segments are identical on all replicas, and an old cut is a checkpoint plus a replay. Transfer, repair, scrub and backup become one operation: fetch a sealed file by name. |

The first and the last three were settled by this reasoning alone; their alternatives were not built.

## Mistakes

- A connection's turn in admission was one frame. Gateways send one fill per frame, so with sessions on the sequencer's
  thread the queues grew until latency was 1.5 s, while no acknowledgement gap exceeded 30 ms. A turn is now 4 KiB.
- Refused commands were charged to the connection's quota, which only a proposal reset. After 32 KiB of refusals a lone
  client was stuck for good. The simulator found it within 15,000 seeds.
