# The shard server

Figures are from a 32-core machine that other builds shared, so they show orders of magnitude only.

## What it shares with a replica

A shard server needs the acceptor, the per-connection window, the output budget, the idle timeout and the process plumbing, and none of
the sequencer. `Session` had all of these mixed with submissions.

| Option | Verdict |
| --- | --- |
| A second, simpler session class | About 150 lines twice, including the limits that protect against a client that does not read |
| `Session` behind an interface for the sequencer | Submissions, forwarding and notices would be optional in every method |
| A base class `RequestSession`, and likewise `RequestLoop` and `ServerProcess` | Chosen. The shard server's session is 25 lines |

Its principal is named `replica-K`, with the role `shard`. The dialer's certificate check, revocation, the systemd unit and the files of
a local cluster then apply unchanged. The trap was `Role.isServer()`, which also guarded sealed files and session forwarding: it would
have let a shard server download the history and request cuts in any name. Those now test `isReplica()`.

## Threads

One `feed` loop owns all control state and the client. It hands each page to every row thread, which picks out the sections of its own
slices, so the loop decodes no change. At most 24 MiB of pages wait; beyond that the loop stops reading the socket. Requests for parts pass
through this loop to find their piece, and are answered from the render or bulk threads.

## Changes wait while a cut renders

The first version kept applying, as a voter must, with up to three snapshots open. Servers with 20 million rows in 256 slices then ran out of
a 2,200 MB heap by their second cut. Each change to a snapshot's page copies 7 KiB, and the pool keeps those pages. But nothing on a shard
server reads newer rows yet, and fills never wait for it, so later pages now wait in the queue until the render ends.

10 million rows in 32 slices on each of 3 servers, 100,000 fills/s, a cut per second, two kept cuts; two alternating runs, all processes on 5 cores at a
load average of 42 to 55:

| | Peak resident memory of a server | Median cut |
| --- | --- | --- |
| Copy-on-write | 1,378 and 1,467 MB | 1,064 and 517 ms |
| Changes wait (chosen) | 1,026 and 1,002 MB | 868 and 945 ms |

The times are noise from the host, and were not repeated on a quiet one. The cost is real when a cut follows before the backlog is applied: in
the starved runs, markers waited up to 370 ms, against 30 ms. Account reads on shard servers will need copy-on-write again, under a memory limit.

This did not rescue the original case: 20 million rows in 256 slices still exhaust 2,200 MB at the second cut, so copy-on-write was not its
main cause. The suspect is granularity, by arithmetic and not by a heap dump: a slice grows in slabs of 4 MiB, and 78,000 rows in half-full pages just fill
its first. Smaller slabs for the first megabytes of a slice would fix that, but the collector would copy them; that was not measured.
[shard-heap.md](shard-heap.md) has the later measurement and the fix.

## Which cuts a late server renders

Replaying an hour with a cut per second must not render 3,600 cuts, but skipping an unconfirmed cut can leave it unconfirmed for ever.

- **Confirmations in the feed** come after the cut's marker, which is too late to decide.
- **One query at start** was the first plan. It fails for a server that was paused, and for a replay that takes minutes, during which
  hundreds of newer cuts appear.
- **Chosen:** whenever the server is behind at a marker, it lists the cuts, at most once a second, and skips those that are confirmed and
  not among the newest three. Behind means before its own registration, a million positions behind its source, or with more than three
  cuts waiting. A skippable cut stays skippable, so a stale answer costs only work. The role therefore also may list cuts.

Digests are compared at every marker, rendered or not: the summary is kept incrementally.

## Order of rendering, and reports

Two of three copies confirm a slice. If all servers rendered in slice order, the last slice would be confirmed when they had finished
everything. `SliceMap.rankCopies` gives each slice a first, second and third copy, evenly. Servers render in that order and clients download
from the first copy, so the download needs the first third of each server's work and the confirmation two thirds. This is by construction;
its gain was not measured separately.

A report per slice would be 768 commands per cut. Pieces are collected for 5 ms, or up to 48, and the last is sent at once.

## Finding a copy that differs

The first version trusted the result of a report. That misses most differences: a report that arrives first is accepted and later outvoted, and
one that arrives third is a duplicate, because the catalog keeps only the checksum of a confirmed cut. The voters' digest covers no account
and no all-zero row. So each server also compares its pieces with the confirmed root (`RootAudit`). A test alters an account's name in the feed of
one server, which only this comparison finds.

A difference stops one slice, not the server. Otherwise two servers with one bad slice each would stop all cuts. The log decides a report as
a whole, so a refused one is repeated piece by piece.

## Kept cuts

The limit counts a cut in progress with the size of the previous one, so the oldest cut's slabs return to the pool before the new cut needs
them. With a quarter of a 10 GB heap, a server with 50 million rows of about 10 bytes keeps five cuts.

## Local heaps

Nine JVMs with the default limit would reserve 216 GB of a 128 GB machine. `local start` lowers `ErgoHeapSizeLimit`, which unlike `-Xmx` yields to the
user's own `-Xmx`. `-XX:ActiveProcessorCount` was the obvious way to divide the cores, but below 8 it also turns off the low priority of
render threads, which would then delay the voters on the same machine. The core count is an option of `server` instead.

## First figures

One million fills, 885,000 rows, 3 voters and 3 shard servers with all 256 slices each:

| | |
| --- | --- |
| Replay after a restart of all processes, with a cold JVM | 1.4 s |
| A cut, from the marker: applied, rendered, reports logged | 2 to 6 ms, 19 to 45 ms, 26 to 58 ms |
| The first cut after a load, with a cold renderer | 101, 259 and 308 ms |
