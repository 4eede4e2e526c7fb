# Telling a slow link from a stalled replica

**Problem.** A cut of 1.7 MB timed out at 50 KB/s and took 3.4 times its size at 125 KB/s. A download saw progress only
when a whole part arrived. A part takes seconds there, so each round timeout requested everything again, and the copies
competed with the originals. The liveness probe also counted only whole frames.

| Option | Verdict |
| --- | --- |
| Longer timeouts | Not built: a paused follower would delay every fast client |
| A timeout scaled by the gaps seen so far | Not built: the first timeout of 60 ms passes before any gap is known |
| Count the bytes of incomplete frames | Chosen. Counting all bytes would not do, since answers to probes would look like progress for ever |

A download assumes a fast link. While incomplete frames keep growing, and no large part has arrived at 2.5 MB/s, it starts
no round and repeats no request. One fast part, or one second of silence, restores the old behavior, so a client with one
slow replica still hedges.

Through a throttling proxy, one run each, the same cut now transfers 1,689,328 bytes at 50 KB/s, 1,677,556 at 125 KB/s and
1,672,657 at 1.25 MB/s. With TLS, progress shows once per record of 16 KB; I have not measured that.

## Format 2

When format 2 became the default, the same case transferred 2.21, 1.68 and 1.73 times the file. Its download started no round on a slow link, but an idle server still
repeated overdue requests. With the same condition on repeats it transfers 1,776,907, 1,674,305 and 1,673,872 bytes.

A cut of many slices may have no part of 64 KiB, so one incomplete frame would have stopped all repeats for a second on a fast link. The link therefore also
counts as fast once all parts together have arrived at 2.5 MB/s.

That fix passed once, and a later run still transferred twice the file at 50 KB/s. The first bytes take 80 ms there, and a round after 60 ms requested every part again.
Until the link is known to be fast, a round now keeps the open requests for 170 ms after the root; idle servers still repeat overdue ones. In `PieceDownloadTest`, a cut of 55 parts
then takes 57 requests instead of 92. The case passed three times.
