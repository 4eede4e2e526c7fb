# A download after a rollback was 404

A model tester of the HTTP API found it (`http-python/download-after-rollback-not-found`). A client that alerts on 409 missed the loss.

**Cause.** The manifest was fetched before the request's watermark was checked.

**Fix.** The watermark is checked first as well. The later check stays, because the returned token must cover the cut.
Test: `HttpApiTest.downloadReportsAHistoryConflictBeforeAMissingCut`. It costs one local request per download.
