# `memory_full` did not clear

**Symptom.** A load stopped at 96.6 million rows with a live heap of 12.9 GB, and the idle cluster still refused fills two minutes later.
After a restart the same data took 5.1 GB (earlier measurements, of 0.3.0).

**Cause.** Each open checkpoint makes the first write to a page copy it. `PagePool` recycled those copies but never gave up a slab, so
the collector counted the peak as live for good. An idle table did not even notice that a snapshot had closed.

**Options.**

| Option | Result |
| --- | --- |
| Drop slabs that are wholly free | Frees almost nothing: live pages are scattered over all slabs after a few snapshots |
| Shrink after every snapshot | Each cut would pay for new slabs and their page faults again, which is what the pool prevents |
| **Move the live pages out of the last slabs, only while memory is low** | Chosen |

The first two were rejected without a measurement. Each tick of a sequencer at `memory_full` queues one step per table. A step moves at most 8 slabs
(32 MB), because the sequencer may have to wait for the table's lock, and does nothing while a snapshot is open. One slab of free pages remains.

**Check.** `bench --replicas 1 --rows 14000000 --accounts 200000 --set checkpoint_commands=400000` with a heap of 2 GB, one run each: 0.3.0
made no progress for 20 s at 6.0 million rows, and this version loads and verifies all 14 million.

Overlapping checkpoints can still reach the limit, and fills are then refused until they are written.
