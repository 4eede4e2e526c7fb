# Checks assumed that a first submission is never a duplicate

**Found by** CI on a busy machine: the gateway guide's example printed `DUPLICATE` six times, and the right rows.

**Cause.** No fault of the product. The client resends after an election or a silent leader, and a repeat of an applied identity is a `duplicate`. The
guide has said so since 0.1.0. On three real replicas, a pause of both followers for 2.5 s gave `DUPLICATE` for a new fill twice out of two, each booked
once; without the pause it was `APPLIED`. Which stall caused the resend in CI is not known.

**Not built.** The client cannot convert the status, because another gateway may have booked the identity. The cluster would have to retain the
successful results of every client.

**Change.** CI's run of the example and `ExchangeDayTest` accept either status for a first submission to an empty cluster, and still compare the rows.
`BackupRestoreTest` tells restored fills from new ones by their positions. The guide says it beside the example. The tests of the HTTP API use curl, which does
not retry, so their replicas have an election timeout of 2 s.
So have those of `GatewayGuideTest`, which keeps the exact output: a second reader showed that the relaxed one passed without any retry.
