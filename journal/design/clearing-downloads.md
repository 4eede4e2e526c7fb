# What 100 workers cost beside their rows

This follows the list at the end of [sharded-baseline.md](sharded-baseline.md).

## The reference piece

2 million instruments and marks are about 2,000 parts. The byte counts here are computed; tests check the requests.

| For 100 workers | Before | Now |
| --- | --- | --- |
| Unchanged, a download | A layout of 66 KB from each of two voters: 13 MB | `GetChangedLayout` presents the known hash: 200 answers of a few bytes |
| Unchanged, a snapshot | | Nothing: the summary has the hash |
| New marks of 16 MB | 1.6 GB from two followers | The layouts and 16 MB from them; 67 MB from each of 24 shard servers |

A part's relay is its index modulo the number of shard servers, for every client. A relay is a proxy that keeps a part for 5 s, and needs no layout.
The rejected design let a worker use the servers of its own slices: each would then fetch the whole piece, 384 MB in all.

- A relay that fails, or whose request is overdue, loses its parts to the others. At most a third lose them for being slow, because a slow voter makes all slow.
- After two rounds without progress, or a wrong hash, the voters send the rest.
- Up to four parts come from a voter. With two, a tiny reference piece, which has one part per section, took the extra hop.
- The header's sources change with every cut. Those of 10,000 sources are five parts, and are relayed too.

The client was merged ten minutes before the relay. With one silent shard server and the others refusing, cuts took 530 ms in the simulator.

## The shard servers' CPU

One server with 10 million rows, TLS, 100,000 fills/s and a cut per second, on a busy machine; CPU ms per second, by thread:

| Render | Rows | Feed | JIT compiler | Sending 31 MB | Collector |
| --- | --- | --- | --- | --- | --- |
| 131 | 91 | 73 | 49 | 48 | 43 |

So most of what the baseline counted beyond the render follows the fills, and is not the cut's. Of the render's 13 ns per row, `perf` shows about 55% in the JVM's
stubs, which are SHA-256 and the copies, and 38% in gathering the pages. At clearing size that is 100 ms on 8 cores, well below the transfer. Nothing was changed.

## Slow first cuts

`SliceWarmUp` renders a generated slice 100 times when a shard server or a live book starts. One quiet machine, 20 million rows, 6 shard servers, three alternating runs; ms.

| | Without | With |
| --- | --- | --- |
| First cut | 467, 433, 409 | 398, 319, 349 |
| Half of the servers have rendered it | 350, 337, 318 | 208, 224, 217 |
| Second cut | 265, 182, 209 | 165, 151, 184 |
| Cuts 4 to 6 | 118 to 183 | 121 to 162 |

The first cut still takes 2.5 times as long as later ones. It alone hashes and sends all accounts, and the code that sends and receives is cold; I did not separate these.

## The third copy's render

It stays. Every server renders its third-ranked slices last, so on separate machines they delay nothing. Rendering them only on demand cannot know that a live book's cut, for which
nobody requests a part, lacks a second report; a timeout would then add to the 1.5 times that a dead server may cost.

I tried to measure the most that one machine could gain, by not rendering them at all: 40 million rows, 6 servers, two alternating runs. Medians went from 196 and 188 ms to 687 and 654, and the
slowest cuts to 23 and 27 s. A client asks all three copies for a layout, and a copy without the cut starts to rebuild it from a checkpoint. So the experiment gave no bound,
but showed what a copy that has missed cuts can cost. Rebuilds have since been tied to a waiting client; I did not repeat the run.

## Moved slices

A client kept its slice map until a download failed, which takes the whole timeout once every copy of a slice has moved. A download now reads the map again beside its own requests,
at most every 2 s, and starts over if one of its slices has left two of its servers.
