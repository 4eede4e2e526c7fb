package io.ruthven.runtime.nio;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;

/**
 * Holds loopback TCP ports for servers that bind them later, or again after a restart. Thread-safe.
 *
 * <p>Each port has a socket that is bound with {@code SO_REUSEADDR} but does not listen. Linux then assigns the port to
 * no outgoing connection and to no bind of port 0, and refuses connections to it. A server in any process can still
 * listen on it with {@code SO_REUSEADDR}. See journal/bugs/probed-port-is-taken.md.
 */
public final class PortReservation implements AutoCloseable {
    private static final PortReservation PROCESS_WIDE = new PortReservation();

    private final List<Closeable> sockets = new ArrayList<>();

    /** Returns a reservation that lasts until this process exits. Do not close it. */
    public static PortReservation getProcessWide() {
        return PROCESS_WIDE;
    }

    /** Reserves a port that the kernel chooses. */
    public synchronized int reservePort() {
        try {
            return bindTcpPort(0);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot reserve a loopback port", e);
        }
    }

    /** Reserves a port that the kernel chooses, and returns its unresolved address. */
    public InetSocketAddress reserveAddress() {
        return InetSocketAddress.createUnresolved(
                InetAddress.getLoopbackAddress().getHostAddress(), reservePort());
    }

    /** Reserves all of {@code ports}, or none if one is in use or was passed to this method of an open reservation. */
    public synchronized boolean tryReservePorts(int... ports) {
        int previousSocketCount = sockets.size();
        try {
            for (int port : ports) {
                // Two TCP sockets with SO_REUSEADDR can share a port, so the UDP port is the lock between reservations.
                sockets.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
                bindTcpPort(port);
            }
            return true;
        } catch (IOException e) {
            closeSocketsFrom(previousSocketCount);
            if (e instanceof BindException) {
                return false;
            }
            throw new UncheckedIOException("cannot reserve a loopback port", e);
        }
    }

    @Override
    public synchronized void close() {
        closeSocketsFrom(0);
    }

    private int bindTcpPort(int port) throws IOException {
        Socket socket = new Socket();
        sockets.add(socket);
        socket.setReuseAddress(true);
        socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
        return socket.getLocalPort();
    }

    private void closeSocketsFrom(int firstIndex) {
        try {
            while (sockets.size() > firstIndex) {
                sockets.remove(sockets.size() - 1).close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
