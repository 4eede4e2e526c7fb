# A live book supplies the parts of a download

**Problem.** Between machines, a cut's time is its 19 MB on the link. Prototype measurements gave a median of 114 ms for a
download, 39 ms for a delta against a cut 3 s old (90 ms at 60 s), and 32 ms for following the stream and rendering locally.

**Design.** I first planned a second delivery path that renders, fetches the other parts and compares the root. It is
simpler to give the existing download a list of parts that the client already has. The download takes those that the
confirmed manifest lists and fetches the rest. New marks, new reference data and a wrong book are then one case, and the
fallback is no separate code.

The stream has no reference data, but the cut stores amounts at each instrument's scales. A row of an unknown instrument
keeps the scales that its amounts need. Its chunk misses once and is downloaded; the book then takes the scales from that
cut, renders again and compares. Only a second mismatch makes it reload.

The book must not pass the cut's position before it knows that position, so it stops before the request is sent.

## Measurements

One machine of 32 cores at a load average of 50 to 80, 2 million rows, 250,000 fills/s, a cut every 3 s. Each line is one
run of `bench` with 4 measured cuts, all verified row by row.

| | Median / slowest cut, ms | Replica cores | Generator cores |
| --- | --- | --- | --- |
| Download | 107 / 109 | 2.9 | 2.1 |
| Live book, first version | 5,209 / 5,268 | 1.2 | 1.7 |
| Live book | 79 / 105 | 4.1 | 2.9 |

The first version fetched, decoded and applied in turn, at 2.3 to 2.8 µs per change. That is below the 4 µs between fills,
but on the overloaded machine its cuts took seconds, presumably because each waited for the book to catch up. Prefetching
alone gave 1.5 to 2.3 µs. Not stripping trailing zeros from the stored cash as well gave 1.6 to 1.7 µs. Rendering and
hashing a cut take 120 to 160 ms of CPU time, spread over the executor; the prototype took about 28.

**Verdict.** On loopback the gain is within the noise and costs two cores, and I have not measured between machines, where
it should be. So `bench --live-book` is off by default and `risk watch` still downloads. The delta design was not built.

[remote-cuts.md](remote-cuts.md) continues this entry, and replaces that verdict.
