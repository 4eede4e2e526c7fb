# After a failover, the loader advised rebooking a cancelled fill

**Found by** a model tester of the booking fixes. A fill followed its own pending cancel, and `load fills` said "give it a new fill_id".

**Cause.** The retry made the fill a `duplicate`, and the check assumed that a cancel applied in this run follows every duplicate.

**Fix.** A pending cancel is compared by log position. **Test.** `RebookingCheckTest`. **Cost.** One temporary file write per pending amendment.
