# Name lookups, descriptors and duplicate replicas

## Problem

Release 0.1.0 resolved names on the two threads that also run TLS handshakes. One dead peer whose lookup took 10 s
occupied both, and no client could connect. It used only a name's first address, and the JVM cached that for 30 s.

## Lookups

| Option | Outcome |
| --- | --- |
| A larger handshake pool | Rejected: a peer is redialled after every timeout, so any fixed pool fills |
| Netty's asynchronous resolver | Rejected: the client jar has no dependencies, and it would bypass `nsswitch.conf` |
| One thread per name while its lookup runs, shared by all attempts | Chosen: threads are bounded by the configured names |

A refused address falls through to the next within the same attempt. An address that drops packets gives no error, so the
resolver remembers the last address that never connected, and the next attempt starts after it. The launcher sets both
cache lifetimes to 1 s; an application that embeds the client keeps its own JVM's.

Two wrong turns, both found by existing tests. The first version started a thread for numeric addresses too, and those
threads outlived a closed platform; a lookup cannot be interrupted, so they cannot be joined either. Numeric addresses now
resolve inline, which also keeps thread creation out of a failover. It also skipped the socket for a connection that had
been closed meanwhile, which was a new path with no gain, and was removed.

## File descriptors

Refusing to start under a low limit would break working deployments. Instead `max_connections` is lowered to a quarter of
the limit, and pending handshakes to a quarter of that, so that files can always be opened.

## Two processes with one replica ID

A new connection must replace the old one at once, because after a power loss the old one is half open. So a second live
process looks like a restart, until the first one dials again. That is the signal: an incarnation that returns after a
newer one has connected was alive beside it. The peer then keeps that incarnation, refuses the other for as long as it
keeps dialling, and says so in its log and in `status`. All peers choose the older process, since it is the first to return.

Stopping one of the two was rejected. A peer cannot tell which is at the configured address, as the source address of a
connection need not be the one that its process listens on.
