# Downloading a cut of pieces

## Problem

A worker needs up to 256 slices, each on three of many servers, that are still being rendered and confirmed. Unlike format 1, nothing
confirms a single part: the root has one hash per piece.

## Decisions

| Question | Chosen | Rejected, without being built |
| --- | --- | --- |
| Who sends what | Every copy that has answered a layout request pulls the next unrequested part, 8 per stream | One server per slice: an unsharded cut is one piece and needs both followers, and a dead server costs a timeout |
| In which order | Each server's own render order, by `SliceMap.rankCopies` | Ascending slices, which was the first version: a window fills with parts that its server renders last |
| A slow copy | After the root, an idle server repeats requests older than 10 ms plus twice its own last latency | Format 1's rule, which repeats any open request. With 9 servers, up to 12 MB of a worker's 50 would be open |
| A wrong part | Fetch the piece from one copy at a time, and keep the parts whose hashes that copy's layout lists | Hashes of all parts in the root: 2 MB in the log for each cut |
| Cache | All parts but rows, from the last download of each piece | Rows too: nearly every chunk changes, and they would pin the pooled slabs |
| Which format a position has | Try the default, and switch on `failed_precondition` | Ask the leader first: a round trip more, and `cut get` would need a leader |

Two errors in the first version:

- The root had no checksum in transit. A damaged summary, or the hash of a slice that the worker does not fetch, would have changed the
  checksum that it reports. The answer now ends with the checksum.
- `getCut` asked one copy of each slice, as it asks one replica for an old cut. With a paused shard server it took 2,042 to 2,053 ms
  (4 runs), the timeout for a rebuild. Shard servers rebuild nothing, so it now asks all three, and takes 20 to 24 ms
  (4 runs, without fills). Revisit this when they rebuild.

## Measurements

All on one busy machine of 32 cores, so they show orders of magnitude only.

`WorkerDownloads`: 1 voter, 3 shard servers, 256 slices, 10 million rows, 1 million accounts, 50,000 fills/s, 4 workers in one process.

| | New cut, ms | The same cut again, ms | Received of 118.5 MB |
| --- | --- | --- | --- |
| First cut | 515 | 84 | 129.5 MB |
| Cuts 2 to 10 | 102 to 145 | 42 to 188 | 94.0 MB |
| Cuts 11 to 20 | 52 to 77 | 26 to 46 | 94.0 MB |
| One server paused (4 cuts) | 63 to 93 | see above | 94.1 MB |
| One server killed (4 cuts) | 53 to 87 | 40 to 98 | 94.1 MB |

The rows are 93.8 MB, so the cache saves all accounts, and repeats cost nothing after the first cut. A warm download runs at 2 to 3.6 GB/s.
A server took 50 to 76 ms for all its slices in the last two cuts, so a new cut waits for the render.

`PeriodicCuts`, unsharded, 2 million rows, 100,000 fills/s, 31 alternating cuts: format 1 has a median of 21.9 ms (slowest 111), and format 2
24.3 ms (slowest 176). That does not show format 2 to be as fast, and HTTP, Python and the cuts of live books need format 1, so an
unsharded cluster keeps format 1 as its default.
