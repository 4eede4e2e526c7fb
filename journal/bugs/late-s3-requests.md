# S3 requests that arrive late, and a test proxy that caused retries

`S3JobsTest.restatementResumesAfterEachWrite` failed once with `incomplete.json has other contents`. A late PUT reproduces that message. It is a
refusal, and the next run finishes. No late request gave wrong contents. The test's timeouts came from its own proxy, which is fixed.

## The stalls were not overload

With `--timeout 10m`, one run of the test stalled four times, each for exactly 120 s. The proxy was waiting for SeaweedFS 4.18 to close a connection, and read
each response until then. With the default timeout, each stall had been a timeout of 10 s and a retry, which the proxy counted as a second write.
The proxy now stops at `Content-Length`. The probable cause in the server is that its connection wrapper renews the read deadline in every read, which undoes
the deadline with which Go's HTTP server ends its background read. That was read in an older version's source, and not verified in 4.18.

## What a late request can do

A condition on an ETag or on absence cannot tell a state from an equal later one. A restatement makes 34 writes. Before each of them, and after the last, all earlier ones were delivered again.

| Late request | When its condition holds | Effect |
| --- | --- | --- |
| PUT of the old manifest as `incomplete.json` | After its deletion, before the new revision's is written | The run fails with the message above. The next one finishes |
| The same | After the end | A surplus object. `manifest.json` has precedence |
| DELETE of `later-dated-changes.csv` | The new revision's file has the same bytes | The manifest lists a missing file. The next run writes it again |
| Any other | Never | |

`restatementIsRefusedAndResumesAfterALateWrite` and `nextRunRestoresAFileAfterALateDelete` keep the first and third case. An archive is never deleted before a copy of it is stored.

| Option against the late DELETE | Why not |
| --- | --- |
| No retry after a timeout | The next run writes the same bytes again, and the abandoned attempt may arrive after that |
| A condition on the modification time | Only S3's directory buckets support it |
| Unique bytes in each revision | Changes a documented format, for a file that is missing rather than wrong |

**Not proven:** that a late PUT caused the one failure. Its output was not kept, and a stalled request had already been executed. The test now uses a timeout of 10 minutes, so it abandons no attempt.
