# The request window of a sharded download

**Decision.** The streams to the shard servers share 28 open part requests, with 2 to 8 each. A stream whose shortest answer took over 2 ms per request keeps more, up to 8.

**Problem.** Each stream had 8 requests of about 160 KB open. Four workers on one machine, with 12 streams each, thus asked for 60 MB at once, on a path that holds less than 1 MB.
Once we sampled the TCP counters, each shard server showed 34,000 retransmissions in 300 s, and the servers sent 1,564 MB for a cut of 1,240.

**Method.** A temporary patch changed the window with each cut of one verified run, so all options had the same machines and the same steal. 10 or 11 cuts each; ms.

| 125 million rows, 6 servers, 6 workers' machines | Median worker | Last worker: median; slowest | Retransmitted segments per cut | MB sent |
| --- | --- | --- | --- | --- |
| 8 per stream, 96 per worker | 590 | 1,023; 1,368 | 4,251 | 1,564 |
| 4 | 512 | 999; 1,257 | 1,376 | 1,343 |
| **2, 24 per worker** | 534 | 959; 1,180 | 188 | 1,261 |
| 1 | 576 | 1,202; 1,470 | 98 | 1,254 |

| 500 million rows, 24 servers, 25 workers' machines | | | | |
| --- | --- | --- | --- | --- |
| 8 per stream | 494 | 962; 1,160 | 5,195 | 5,117 |
| **28 per worker** | 470 | 991; 1,052 | 1,522 | 5,047 |

A fixed window of 2 would limit a client that is 60 ms away to 5 MB/s per stream, so the window follows the shortest latency that the stream has seen. That part ran only in
`PieceDownloadTest`. Streams to voters are unchanged.

**Wrong guess.** I expected the retransmissions to be the tail. They cost the typical worker 5 to 10%, and at full size the last worker nothing measurable.
The last worker is nearly always on the same machine, the one whose host steals the most: 970 against 515 to 615 for the others in one run, and 991 against a median of 481 in another.
A profile of a worker has 30% of its download threads in SHA-256, 12% in `read`, 12% in TLS and 11% in copies; those threads take 1 core during a download. The machine's other busy cores are the generator's polling loops, the kernel and the network's tunnel.
