# The FIX gateway never caught up over a slow link

**Found by** a model tester. With a round trip of 150 ms to the cluster and 100 reports/s, the unbooked reports grew without bound after one pause of 4 s: 1,800 after 45 s. Nothing was lost.

**Cause.** While a booking is in progress, the gateway writes a backlog file every 250 ms. It booked each file alone, with two or more round trips and its own syncs. Once that took over 250 ms, files arrived faster than they left.

**Fix.** The worker joins the waiting files up to a full batch, so the batch grows with the delay. `ReportPipelineTest` holds one booking and counts the batches that follow.
A longer interval between files would only have moved the threshold, and would delay the venue's reports becoming durable.
