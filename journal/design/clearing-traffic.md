# The clearing profile's traffic on one leader

**Problem.** On 52 machines `bench --profile clearing` sustained 725,000 of 1 million fills/s. Each of the ten busy gateways got 13,000 of its
40,000/s, while the leader's sequencer and session loops were 75% busy.

**Question for separate machines** (3 voters, 3 shard servers and 4 generators of 8 cores; one machine has neither the packet costs nor the commit time):
in which stage does a submission wait on the leader, and does the rate follow the preparation window, the session's window, the lookahead of history reads, or the CPU?
