# The heap alert fired after fills were refused

Found by a model reader of the documents. `RuthvenHeapNearLimit` warned at 75% of the heap, but `memory_full` starts at about 70% on a small one.
The threshold is now 65%, and `deploy/alerts-test.yml` expects the alert at 69%. The cost is an earlier warning on large heaps.
