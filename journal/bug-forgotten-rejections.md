# Rejections are forgotten (open)

Found by a model tester of HTTP (`http-python/evicted-client-retry-applies`), and by the fault check. The cluster retains the results of 4,096
clients in 65,536 ranges. An evicted client's retry is evaluated again, and duplicates use up the ranges.

Not fixed. Bounded tombstones for evicted clients were designed but not written. `StateKnownIssuesTest` shows both bugs, and the fault check
no longer accepts the second.
