package io.ruthven.server;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;

/** Provides each free loopback port once, from below the range that outgoing connections use. */
public final class FreeAddresses {
    private static final int FIRST_EPHEMERAL_PORT = 32_768;

    private static int nextPort = ThreadLocalRandom.current().nextInt(10_000, 30_000);

    private FreeAddresses() {}

    public static synchronized InetSocketAddress findAddress() {
        while (true) {
            try (ServerSocket socket = new ServerSocket(nextPort++, 1, InetAddress.getLoopbackAddress())) {
                return InetSocketAddress.createUnresolved("127.0.0.1", socket.getLocalPort());
            } catch (IOException e) {
                if (nextPort >= FIRST_EPHEMERAL_PORT) {
                    throw new IllegalStateException("no free port below " + FIRST_EPHEMERAL_PORT, e);
                }
            }
        }
    }
}
