# The change stream polls history pages

**Problem.** A desk could take cuts but not follow the book between them. A stream must be exact through failover, must
not let a slow subscriber hold replica memory, and must cost nothing without subscribers.

| Option | Verdict |
| --- | --- |
| Publish from the apply path into a ring, and read disk when behind | Not built. It has two sources with a handover between them, which is where gaps come from, and it adds work to each fill |
| One subscription request, with pages pushed as the socket drains | Not built. It saves a round trip per page, but needs its own retry, failover and history checks |
| A long poll for the pages that `fills export` reads | Chosen. Retry, watermarks, roles, the output budget and the deletion check already exist. Without subscribers it adds one check of an empty queue per poll |

The client assembles a position that spans pages, so a split is one event and a replica still holds at most one page.
A read index on each poll would add a round trip to the leader at the tail, so the Java client asks for one every 250 ms
and after each failure.

Reading the cursor's code showed that it found its first block by a binary search of the whole segment, so each poll at
the tail would have read from disk. In the open segment the search now starts at the end, with growing steps. I did not
measure that change by itself.

## Measurements

One machine of 32 cores at a load average of 50 to 80 from other work, 2 million rows, 2 to 4.5 million fills. Wall
times are therefore rough, and old and new did not alternate.

| Catching up | Runs |
| --- | --- |
| Java, fetch, wall ns per fill | 420, 330, 302 |
| Java, decode, CPU ns per fill | 623, 441, 360 |
| Bytes per fill | 60 |
| Python, first version, changes/s | 216,000; 266,000; 270,000 |
| Python with prefetch, and one formatted time per log entry | 381,000; 447,000 |
| Python live book, before | 155,000; 184,000 |
| Python live book, after | 260,000; 341,000 |

I had guessed that Arrow's JSON reader would make one format enough for curl and for Python. It did, but only once the
replica's formatting and the client's parsing overlapped. The two changes were measured together.

## Open

- One Java subscriber at the tail, at 250,000 fills/s, raised the three replicas from 2.9 to 4.1 cores (one run each). It
  polls again at once, so I expect the cause to be many small pages. A minimum interval would trade latency for that.
- Records carry fill IDs and prices that the stream discards. A prototype's encoding took 10.7 bytes per change.
- One page is in flight, which limits a subscriber 80 ms away to about 200,000 fills/s by calculation.
- The latency from a gateway's send to a subscriber is not measured.

[remote-cuts.md](remote-cuts.md) continues this entry, with smaller pages and the latency.
