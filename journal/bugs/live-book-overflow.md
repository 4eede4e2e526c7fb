# A legal booking failed the Java live book

Model testers of streams and of the cluster under load found both cases: a scale that was lowered after the book's cut
(`streams/live-book-fails-after-scale-change`), and a group whose intermediate sum exceeds 64 bits
(`under-load/live-book-overflows-within-group`).

**Cause.** `RowTable` kept at least the scales of its last cut, and stored a row after each change. The cluster bounds only a row at its
current scales, after a whole event.

**Fix.** A value that does not fit the preferred scales is stored at its own. A sum that fits neither waits in a map for the event's
other changes. A reload was rejected: it downloads the whole book for each such group. `RowTableTest` has both cases. The usual path has
one more emptiness check.
