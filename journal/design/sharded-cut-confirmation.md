# Confirming a sharded cut, and keeping its root

## Problem

With 256 slices, a root has 14.7 KB. At one cut a second, that is 1.3 GB a day, which neither the checkpoints nor the catalog file, which is rewritten as it grows, should carry.
A client must still get the root of any retained cut, also from a voter that has just restarted.

| Option | Finding |
| --- | --- |
| The root in the catalog | The size above |
| Derive it again from the logged reports | Scans every fill between the cut and its confirmation, and repeats the rules of confirmation in a second place |
| Keyed history records | The index holds only open trade dates, and a root has none |
| A recorded command | Gives one position several commands, which every reader of the history would have to expect |
| Unkeyed records of a new kind at the confirming position, which the catalog names (chosen) | Four records, and one more number in the catalog. A lookup reads one position. The newest 32 roots are cached |

## Rules that the design left open

- **A report is atomic.** One wrong digest rejects all of its up to 48 slices. Counting the others would need a result per slice, and a server checks its digests before it reports.
- **A new incarnation discards its server's reports on unconfirmed slices.** Confirmed slices stay, because the cut's content does not depend on who still holds it.
- **A late report is a duplicate**, even if it differs. Comparing would read the history during apply. The sender compares with the root.
- **Unconfirmed cuts are bounded.** Each holds up to 45 KB of reports, and one that is a minute old blocks no new cut, so a long outage would grow every checkpoint. The 257th releases the oldest.
- **The minute is measured at admission**, between the cut's log time and the leader's clock. Log time alone stands still in an idle cluster, where the refused request would be the only command.

## Start-up

A new unsharded cluster starts at version 1 if a voter's status has not yet arrived, and upgrades a moment later. A client could define an instrument in between, and the cluster would stay
unsharded for ever. With shard servers in the configuration, the leader now waits for all voters, and logs the genesis and the whole map in one entry.

Each copy goes to the least loaded server of a domain that the slice does not use yet. Breaking ties by ID would make fixed triples, so that a failed server's downloads all move to two others.
A hash of the slice and the ID breaks them instead.
