# Three sites on separate machines

## Question

At 250,000 fills/s, with real distances between the sites: do three voters become five and move to new machines without a failed fill or a gap
over 200 ms? When each site is lost and returns, is every acknowledged fill kept, is the gap still 0.5 s, and is the leader in the best site that is left
within 90 s? Does a sharded cluster go on cutting without a site, and does it get three copies again?

One machine cannot answer it. Eight replicas at that rate need more than its cores, and its processes have no distance, which decides the leader's site, the
replication window and the time to catch up. The simulator has distances, but no throughput.

The smallest cluster has eight machines for the first and the last voters, three voters and three machines with two shard servers each for the sharded
cluster, and a load generator for each. Both run at once, so that one schedule of faults serves both. `benchmarks/sites` was rehearsed on one machine at 5,000 fills/s.
