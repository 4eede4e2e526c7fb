package io.ruthven.server;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** Provides each free loopback port once, from below the range that outgoing connections use. */
public final class FreeAddresses {
    private static final int FIRST_EPHEMERAL_PORT = 32_768;

    /** A TCP port is free until its replica starts. The UDP port of that number stops parallel test processes from choosing it. */
    @SuppressWarnings("ModifiedButNotUsed") // Keeps the sockets open.
    private static final List<DatagramSocket> RESERVATIONS = new ArrayList<>();

    private static int nextPort = ThreadLocalRandom.current().nextInt(10_000, 30_000);

    private FreeAddresses() {}

    public static synchronized InetSocketAddress findAddress() {
        while (true) {
            try (ServerSocket socket = new ServerSocket(nextPort++, 1, InetAddress.getLoopbackAddress())) {
                RESERVATIONS.add(new DatagramSocket(socket.getLocalSocketAddress()));
                return InetSocketAddress.createUnresolved("127.0.0.1", socket.getLocalPort());
            } catch (IOException e) {
                if (nextPort >= FIRST_EPHEMERAL_PORT) {
                    throw new IllegalStateException("no free port below " + FIRST_EPHEMERAL_PORT, e);
                }
            }
        }
    }
}
