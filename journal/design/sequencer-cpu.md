# A CPU for the sequencer

**Problem.** With the clearing profile the leader's sequencer was runnable without a CPU for a quarter of its time, beside idle CPUs, and the
cluster had no headroom at 1 million fills/s ([clearing-traffic](clearing-traffic.md)). One run with `taskset` cut the p99 from 4.5 s to 0.22.

**Questions for separate machines** (3 voters, 3 shard servers and 4 generators of 8 cores; one machine has neither their packet costs nor a
leader that owns its CPUs): does a reservation by the product repeat that gain, and what limits the leader next?
