# Four open findings of sharded clusters

No product code changed at the time. [Waits for rows](waits-for-rows.md) and [verified reads](../design/verified-reads.md) have the later fixes, and the cause of the gaps.

## Gaps of 17 s and 23 s in the fault check

Neither recurred in one run of each of the nine shard faults, with 6 servers, 16 slices and 5,000 operations/s, at a load average of about 60 instead of 130.
It had no violation in 353,469 operations. The restart of all shard servers cost 8.9 s, and each other fault at most 0.94 s.

| Gap | Evidence in the servers' logs |
| --- | --- |
| 17 s, restart of all servers | After the kill, the JVMs started within about 5 s, and their replays ended after about 8 to 16 s. Commands that read rows must wait for that. In the new run the replays ended after 6.6 to 7.7 s |
| 23 s, one domain down | The first fault after a cold start. The leader heard no majority for 1 s, and cut reports took up to 4 s to commit. The log had a backlog for about 20 s. There was no election, contrary to the first account |

**Wrong guess:** a wait for a dead copy. A watch needs any two reports, and with a domain paused or partitioned the gaps were 50 ms and 34 ms.

Reading the code showed two ways in which a wait grows. The simulator reproduces both, but the logs cannot show whether either caused the 23 s.

1. A frame is answered as a whole. Each deferral in it costs several commits, and its applied commands get no result meanwhile.
2. Late reports raise the watch timeout to as much as 30 s, and a restarted server answers no earlier watch. After a pause of 15 s and a restart, an opening was still
   waiting 10 s after all copies served. Resetting the timeout at each registration would fix that, but one server in a crash loop could then starve the watches of two
   lagging ones. Replacing only the watches that fewer than two current incarnations can answer has no such risk, but misses a dead copy. Neither was built.

## A cut of 848 ms in sharded seed 271

It still fails at d2585352. The marker reached the copies 776 ms after its commit, shortly after they had started rebuilds of old cuts; each render took at most 10 ms. That is the symptom
of the last two causes in [slice repair](../design/slice-repair.md), and d2585352 precedes their final fixes.
With only those two fixes applied, the seed passes. They also change its schedule, so this supports the explanation without proving it.
At d627de60, the 192 seeds from 240 to 431 passed, so there is no failing seed to keep.

## Large splits

One command computes every row, with or without shard servers. Only staged plans can bound that.

## A replica whose own state is wrong

| Answer | Compared with | Can be wrong |
| --- | --- | --- |
| Account | Nothing | Yes, through one copy |
| Desk, instrument, name | The marker's digests, which come from the copy's own source | Yes. The documentation had called these the voters' digests |
| Amounts of a snapshot | The row digests of two voters | No |
| Accounts, attributes and rows of zeros of a snapshot | The summaries of two copies | Yes, if one replica feeds both and the book. The confirmation then fails |

The tests cover a quantity in the first two rows, and an account's name in the last. The other cases follow from the same comparisons.
Adding the change digest to the voters' and the copies' cut summaries would close the last row. A read of a desk could compare its copy's digest with the leader's, as a watch does. Both change messages.
