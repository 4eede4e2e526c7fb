# Overflow bounds

**Problem.** The sequencer decides each result, but rows live in shards that lag behind it. Reading the row for every
fill would put the shards on the acknowledgement path.

| Option (the first two on paper only) | Outcome |
| --- | --- |
| One bound per shard or for the whole book | One huge row makes every later fill take the exact check. |
| Bounds stored in the checkpoint | A mutable table of 1 million instruments would have to be copied at the checkpoint. |
| A bound per instrument, recomputed at restore | Chosen. It sits beside the multiplier, which a fill loads anyway. |

A bound only selects how a fill is checked, so a restarted replica may hold tighter bounds than its peers and still decide
the same. `restoreBatchingAndReplayReproduceTheSameBytes` compares a machine that restarts with one that does not, on
amounts near 2^63. The cash bound counts units of 2^64, which makes it one `long`.

A bound grows with turnover, not with the position. An instrument with `quantity_scale` 8 saturates after 7e10 units have
traded, and its fills then read their row until the next restart.

Once workers computed the amounts, the bound was the sequencer's only cache miss per instrument: 5 to 6% of its time
([highest-rate](highest-rate.md)). Every bound now starts at 2^61, and amounts up to 2^40 are subtracted from that shared
allowance instead. When it is used up, or any bound saturates, fills raise their instrument's bound as before.

For a group or correction only the net result must be in range. Shards add modulo 2^64 and 2^128, and no reader sees a
row between two deltas of one command.
