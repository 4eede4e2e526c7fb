# The clearing size on separate machines

## Questions

1. Do 500 million rows load, fit and verify at 1 million fills/s from 1,000 gateways, and what limits the cut there? No single machine
   holds three copies of them. The download needs the links of 24 shard servers and 25 workers' machines to come near 1 s, so that is the smallest cluster.
2. First, as a rehearsal: do the scripts work, and does a leader take that traffic beside a feed? Three voters, three shard servers and three
   generators at `--scale 0.1` give each server about its full-size share.
3. That leader was saturated. Which of its threads, by what, and what do the changes gain? The same nine machines, with a profiler.
4. The first full run filled the voters' disks. Does it pass with the account bitmap and the fixes below, by downloads and by live books?
