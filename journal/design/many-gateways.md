# Thousands of gateways on one leader

## Questions for separate machines

On one machine a packet costs the sender's core only, and three voters share one disk. So three voters and three generators,
each with 8 cores of its own, must answer:

1. What does a leader sustain from 1,000 and 3,000 TLS connections, and does pacing, merging at the leader or a forwarding tier gain most?
2. What limits it at saturation: the sequencer's wait for a core, the session loops or the replication stream?
3. Does it keep its throughput and its leadership at twice that rate?
4. Does the preparation window limit that rate, and does a core of its own help the sequencer once it does not?
