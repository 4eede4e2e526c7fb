# The remaining targets on separate machines

## Questions

Each needs links and disks of its own, so one machine cannot answer it.

1. Does a quarter of the clearing size on a quarter of the servers and workers take as long as the whole? What do adding, draining, slowing and
   killing a shard server cost the downloads and the fills? Three voters, six shard servers, a spare one and six workers' machines.
2. Does each step of a trading day grow no faster than its data? The ten machines of [trading-day](trading-day.md), with a quarter of its rows.
3. On the same ten, unsharded: overload, amendments, bursts, and snapshots at the brief's size.
4. At full size: do the figures repeat, how do downloads compare with raw streams on the *same* machines, and what causes their tail?
