# Four failures of calls on a shared Java client

Model testers who read the earlier fixes of reads and invalid calls found them. `ReadTest` has a test for each.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Desk reads starved an account read, past its timeout | The account read needs no read index, so it overtook them and was outdated each time | A repeat takes a read index, and a discarded answer is no progress |
| An invalid query closed the client, or its connection at each retry | It was registered before it was encoded | It is encoded, measured and decoded first, and fails with `MALFORMED_REQUEST` |
| `findFill`, `readBatch` and `LiveBook.createCut` never completed after `close` | Their last stage waited for a stopped worker pool | The client tracks their futures |
| A cut request after a restore failed with the retryable `UNAVAILABLE` | Every unknown result had that code | It is `HISTORY_CONFLICT` |

The cost is one more encoding and decoding of each query, and a round trip for an outdated read.
