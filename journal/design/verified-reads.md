# Reads that trust neither one copy nor one replica

## Problem

A copy follows one replica, and the digests of its markers came from that replica too. Three answers could be wrong under default settings, each with an expected-failure test:
an account read through one wrong copy; a desk, instrument or name read through one wrong replica; and a snapshot's accounts, if that replica fed the book and two copies.

## Options

| Option | Verdict |
| --- | --- |
| Two copies must return equal bytes | Both may follow the wrong replica, now or earlier. Their positions differ, so a busy account never agrees. It also ends reads while two copies are down |
| A marker for each account read | A commit and 3 KB of history per read, and every read needs a majority |
| The client compares the copy's digest with two replicas | Two more requests per read, on the voters that sharding relieves. Every client language needs it |
| The replicas state their current digest, and the copy undoes its changes back to it | Needs an undo log, and pages have no positions within them |
| A second subscription to another replica, without slices | It has digests only at markers |
| **Replicas keep recent digests, and the shard server asks two of them** | Chosen. No client changes, and one poll serves all reads of a position |

The first guess was that replicas cannot know a digest at an arbitrary position of a copy. They need not: a current feed ends its pages at the ends of log entries and at events, which
are the same on every replica. `RecentDigests` keeps 4,096 of the former and 2,048 of the latter, in at most 12 MB. A read that finds its copy elsewhere waits for the next page.

Two replicas are asked because the copy's earlier sources are unknown. One that has supplied no page since the last check would suffice, and halve the polls; that needs a set of sources per copy, and was not built.

A snapshot uses the same check: a copy states its summary only after it. That changed no message of the snapshot, and covers Python's too.

## What it costs

- An account read needs two replicas, unless its position is verified already. Before, it needed none after a client's first read. A position that lasts 100 ms is verified in advance, so an idle cluster still answers without voters.
- A name lookup now applies the buffered changes of every slice, as a desk read does.
- A replica adds up 256 buckets once per log entry. That was not measured by itself.

Medians in milliseconds of three alternating runs of 146097ba and a0e62db6, with 3 voters and 3 shard servers on 8 shared cores, at a load average of 90 to 150. So only the
direction is reliable. Reads are `ReadBenchmark` with 20,000 accounts. Snapshots are `bench --workers 2 --live-book` with 100,000 rows at 10,000 fills/s, all verified.

| Read | Before | After |
| --- | --- | --- |
| Account, at a verified position | 0.57, 0.48, 0.39 | 0.62, 0.43, 0.58 |
| A fill, then its account | 4.2, 5.1, 3.4 | 5.5, 5.5, 5.4 |
| 10,000 accounts at once | 102, 136, 103 | 107, 104, 219 |
| Account by name | 9.2, 12.0, 7.4 | 14.1, 13.7, 12.4 |
| Desk | 18, 22, 12 | 16, 20, 27 |
| Snapshot | 105, 63, 51 | 112, 86, 54 |

A read of a new position gains one round trip. Many account reads beside a high rate of fills were not measured.

## What it does not cover

A row that changes in a copy's memory after it was stored, and an error that is a multiple of 2^61 - 1. Only the comparison of two renders finds those. An unsharded replica is trusted alone, as before.

## Checks

The simulator had exempted odd accounts from the check of reads once a feed was altered. The exemption is gone, and half of the alterations now also hide their change checks.
That at once found a past cut without a row of zeros, because past cuts were confirmed by row digests alone; they now use both digests.
