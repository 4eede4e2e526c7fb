# The FIX gateway booked a replacement before its cancel

Found by a model tester of the FIX gateway.

## Symptom and cause

A cut held 2,000 where the firm had 0 or 1,000. A batch submitted all its fills, and only then its amendments, whose originals
had to be looked up. Reports that mapped only after a reload of the names also went last.

## Fix

The whole batch is mapped, its originals are resolved, and it is submitted in the venue's order. A command that the cluster's
version may lack is awaited before later ones, because its older form would otherwise follow them.

## Tests

`ReportBookerTest.batchIsBookedInTheVenuesOrder`, under both state machine versions.

## Cost

The fills of a batch wait for the lookups of its amendments. A batch with an unknown name is mapped twice, at most once a second.

## After a timeout

A model review reasoned that a timeout could end the first commands of a batch while the rest were still to be submitted.
`reportsThatTimedOutPrecedeTheRestOfTheirBatch` reproduced that against the model cluster. Reports now go in chunks of 4,096, which fit
the client, and each chunk is submitted in one task of the event loop, where no timeout can divide it. That costs a round trip per chunk.
