# The sharded baseline: where the time goes at 100 million rows

The sharded baseline is commit 16fcbce5: the first at which `bench --shards 6 --workers 4 --rows 100000000 --accounts 10000000` passed.
Nothing was tuned for it. `benchmarks/sharding/measure.py` takes the same options and prints the figures below.

## The question for separate machines

On one machine ten JVMs compete for 32 cores during a cut, so a run there cannot tell whether fills are disturbed by the design or by the
sharing, nor what limits a cut once each server has its own cores and link. The smallest cluster that answers both has the same ten roles with
one machine for each worker: 3 voters, 6 shard servers and 4 generators.
