# A peer of release 0.1.0 agreed with any clock

A model reader found it in [Log time](log-time.md). During an upgrade, one wrong clock could move log time ahead.

**Cause.** Such a peer sends no clock, and its sample was the receiver's own.

**Fix.** It gives no reading. While a majority needs such peers, log time is the lowest reading, and no later than the clock at the start
of the process plus the monotonic time since. That value is never continued afterwards. Tests: `ClusterClockTest`.

**Limit.** If the only clock in the cluster is wrong when its process starts, nothing can show that. A clock that is corrected forwards
holds log time back until a second voter is upgraded.
