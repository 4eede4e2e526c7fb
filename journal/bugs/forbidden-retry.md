# The retry of a booked fill was rejected as forbidden

A model tester of the HTTP API found it: `http-python/retry-after-source-change-rejected`. Only the Java client turned a retry's
`forbidden` into `unknown`. The leader now does so for every number below its client's next one. The cost is that such a retry
is `unknown` even if its first attempt was forbidden too.
Test: `SubmissionResultTest.retryOfAnAppliedFillIsUnknownAfterItsSourceIsWithdrawn`.
