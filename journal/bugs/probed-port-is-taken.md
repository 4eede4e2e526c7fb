# A probed port is taken before its server binds it

## Problem

Six places bound a port, closed it, and passed its number to a server: the warm-up cluster, the training run of the class
archive, local clusters, and the fixtures of the server, HTTP and FIX tests. On a shared machine, another process could get the
port in between, or while a test restarted its replica. CI failed that way.

## Options

| Option | Protects against | Gap |
| --- | --- | --- |
| Probe port 0 (warm-up, training, FIX) | Nothing | Any outgoing connection or bind of port 0 |
| Probe below the ephemeral range (local clusters, HTTP) | Ports that the kernel assigns | Two processes that draw the same port |
| Also hold the UDP port of that number (server tests) | Other users of that convention | The two other conventions drew from the same range |
| Pass the listening socket to the server | Everything | Java cannot pass it to a child process, and a stopped replica must refuse connections |
| **Hold a TCP socket that is bound and does not listen** | Ports that the kernel assigns, also during a restart | A process that names the port and sets `SO_REUSEADDR` |

## Choice

`PortReservation` holds the bound socket. Linux lets a second socket with `SO_REUSEADDR` bind and listen beside one that does not
listen, so the servers need no change. The same rule lets two reservations bind one named port, so named ports also take the UDP lock.

Only local clusters name their ports. They outlive the process that holds the reservation, so they still avoid the ephemeral range,
and their ports are unprotected once that process has exited.
