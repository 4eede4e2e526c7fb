# A fair cut for the peer

## Problem

The README of 0.1.0 compared our 32 ms with 716 ms for Aeron Cluster. That figure was not Aeron's work. It timed the
benchmark's own writer, which sorted 2 million keys on one thread and synced a file 196 times, and it ended at a durable
local file, while ours ended at verified bytes in the client's memory.

## The replacement

| Step | Before | Now |
| --- | --- | --- |
| Copy while fills wait | One thread | Six threads |
| Order | A full sort for each cut | Kept between cuts; new rows are merged in, during the copy |
| Output | A paced, synced file | Six TCP streams that stay open, as many as our client uses |
| Check | CRC32C at the leader | CRC32C at both ends |
| Completion | Polled every 2 ms | The client spins for the confirmation |

The peer still does less: CRC32C instead of SHA-256, 64-bit cash, no reference data and no confirmation by a second
replica. It sends 24 bytes a row against our 9.4, because it encodes nothing; on loopback that is cheap, but between
machines an encoding would help it. Aeron's own snapshot is not used, since it stops acknowledgements until it is complete.
A prototype measured it at 141 to 448 ms.
