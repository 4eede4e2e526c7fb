# Shard servers receive a plan before its commit

With 7 million holders, a fill waited at most 89 ms for a [staged plan](staged-plans.md), but a read of a sharded cluster waited up to 1,991 ms. Shard servers now receive the parts
while they are logged, and apply a committed plan between later pages.

## Cause

The parts had been in every replica's history for 20 s, but the feed omitted them. All of this began only at the commit, and no later page could pass it:

1. The source read the plan's range of the history, and expanded it into ordinary records.
2. It extracted those, and sent 175 MB to each server, which collected them into one page.
3. The row threads applied that page. Reads share their queues.

## Options

| Option | Verdict |
| --- | --- |
| Answer at the position before the action, from a snapshot | Not built. It fails once the client has seen any later position: its own fill, or an answer of a faster server. Each client's reads never go backwards, so it would then wait for the slowest server. The snapshot would also double the rows |
| Only apply the large page in steps | Not built. It leaves steps 1 and 2, and sources finish those at different times |
| Send whole parts as events | Not built. Each of 24 servers would receive all 20 MB/s |
| Send parts to every subscriber | Not built. A live book starts at a cut, which may lie within a plan |
| **Send parts by bucket to shard servers, which start at checkpoints** | Chosen. No checkpoint has a plan, so a copy always has all parts |

The two kinds of subscribers need different chunks for one position, so a source has a dispatcher for each. A source without live books no longer expands anything.

A copy does not know the digest of a plan before it has applied it, because the terms contain the booking's date and later runs replace accounts. So a read applies its whole slice's
part first: 27,000 accounts. Computing digests from the parts would have allowed one account at a time, for much more code. A plan with removals applies at its commit, because those do not commute with later deltas.

A marker makes a copy apply everything at once, and the postponed checkpoint is due directly after the commit. Nothing tells the leader when the servers have finished, so it postpones
checkpoints and cuts for 0.2 ms per part. That was not measured by itself.

## Measurements

`bench --scenario large-split --holders 7000000`, once per topology on 32 cores at 250,000 fills/s. Longest waits in milliseconds; both runs were verified and had no election.

| Action | 3 shard servers: read before | Read | Fill | Unsharded: read | Fill |
| --- | --- | --- | --- | --- | --- |
| None | 30 | (313) | (214) | 8 | 8 |
| Split | 46 | (860) | (655) | 61 | 79 |
| Reversal | 647 | (377) | (154) | 348 | 18 |
| Late split | 1,991 | 92 | 28 | 13 | 16 |
| Expiry | 553 | 79 | 19 | 12 | 40 |

The host withheld 1,532 CPU-seconds from the sharded run. The period without an action suggests that this was at its start, so the figures in parentheses prove nothing either way, and the run needs a repeat.
Its slowest cut took 2,957 ms, at an unknown time, and the unsharded one 1,980 ms.

The repeat, at commit 64d182bb on a quiet host, was verified and had no election. Its slowest cut took 1,025 ms. Two actions still delay a read beyond 100 ms; we did not find why.

| 3 shard servers | None | Split | Reversal | Late split | Expiry |
| --- | --- | --- | --- | --- | --- |
| Longest read | 21 | 189 | 216 | 72 | 64 |
| Longest fill | 8 | 51 | 30 | 26 | 15 |

The unsharded read of 348 ms was on a quiet host. An earlier run had 12 ms there, and this work did not change that read path. The cause is unknown.

## Retirements

The commit of a retirement inserted each account into a persistent set, for about a microsecond each. Inserting blocks of 64 IDs would have helped only where holders are dense. Every replica now keeps a bitmap
of the accounts that the parts change, and the commit adds its words to a bitmap in the catalog: at most 780,000 for 50 million accounts. Checkpoints keep their bytes.
The commit was not timed at scale. The row threads still apply all removals before later changes, so account reads wait for those.

## A plan that exceeds the heap

The leader failed the submission as `memory_full`, which clients retry until their timeout, so the action could still apply. An unlogged rejection would let a resend apply after the client's later commands.
The leader now logs the rejection `action_too_large` as the plan's outcome. The cost is that a heap which is short only for a moment needs a repeat by the user.
