# Bursty traffic in the benchmark

## Problem

Release 0.1.0 was tuned on Poisson arrivals from 30 sources with UUIDs. A market open has bursts on all gateways at once,
hundreds of sources with their own ID formats, and drop copies that race with the original fills.

## Decisions

- **Bursts are a function of the clock.** Each 250 ms period has one burst at a hashed offset, so gateways on different
  threads agree without sharing state. Between bursts the rate is 0.8 of the mean, which keeps the mean.
- **A copy is queued by the gateway that sent the original.** The alternative was to let the second gateway recompute the
  first one's schedule. Then a lagging generator could send a copy before its original was even submitted, and the
  verifier's fence would pass a position whose fill it had not seen. The copy can still overtake on the way to the leader,
  so either may be `applied`; both must report one position.
- **The copies' delay sweeps from 0 to 3 ms and back.** Independent random delays on an ordered connection would all queue
  behind the longest, and almost none would race with its original.
- **The peer is told which fills are copies.** It keeps only a high-water mark per gateway and could not recognize them.
  That favours the peer.

The first run timed out before the load began: the opening balances were spread over ten sources, and the benchmark waits
for one source with all of them. They now always use one.

A first 10 s run, before any tuning and beside other work on the machine, gave p50 0.79 ms and p99 21.4 ms.
