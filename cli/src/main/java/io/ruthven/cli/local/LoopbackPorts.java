package io.ruthven.cli.local;

import io.ruthven.cli.framework.CommandFailedException;
import io.ruthven.client.config.ReplicaAddress;
import io.ruthven.runtime.nio.PortReservation;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** The ports of a local cluster: replica K listens on base + K - 1, and for HTTP 50 above that. */
final class LoopbackPorts {
    private static final String HOST = "127.0.0.1";
    private static final int HTTP_OFFSET = 50;

    /** The port of a further server would be one for HTTP. */
    static final int MAX_SERVER_COUNT = HTTP_OFFSET;

    private static final int PORTS_PER_CLUSTER = 100;
    private static final int MIN_FREE_BASE_PORT = 10_000;
    private static final int MAX_FREE_BASE_PORT = 65_536 - PORTS_PER_CLUSTER;
    private static final Path EPHEMERAL_RANGE_FILE = Path.of("/proc/sys/net/ipv4/ip_local_port_range");

    private static final int MAX_ATTEMPTS = 200;
    private static final int CONNECT_TIMEOUT_MS = 1000;

    private LoopbackPorts() {}

    static List<ReplicaAddress> assignAddresses(int replicaCount, int requestedBasePort) throws IOException {
        int basePort = requestedBasePort == LocalClusterSettings.FREE_PORTS
                ? findFreeBasePort(
                        replicaCount, Files.readAllLines(EPHEMERAL_RANGE_FILE).get(0))
                : requestedBasePort;
        return IntStream.range(0, replicaCount)
                .mapToObj(index -> new ReplicaAddress(
                        index + 1,
                        InetSocketAddress.createUnresolved(HOST, basePort + index),
                        InetSocketAddress.createUnresolved(HOST, basePort + index + HTTP_OFFSET)))
                .toList();
    }

    /** Returns addresses up to those of {@code count} servers from {@code firstId}, at another base port if one is in use. */
    static List<ReplicaAddress> assignFurtherAddresses(int firstId, int count, int basePort) throws IOException {
        int firstPort = basePort + firstId - 1;
        boolean areFree = PortReservation.getProcessWide()
                .tryReservePorts(IntStream.range(firstPort, firstPort + count).toArray());
        return assignAddresses(firstId + count - 1, areFree ? basePort : LocalClusterSettings.FREE_PORTS);
    }

    static boolean isFree(int port) {
        try (ServerSocket socket = new ServerSocket()) {
            socket.setReuseAddress(true);
            socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    static boolean isListening(int port) {
        try (Socket socket = new Socket()) {
            socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), CONNECT_TIMEOUT_MS);
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    /** Reserves the ports until this process exits. A cluster can outlive it, so it avoids {@code ephemeralRange}. */
    static int findFreeBasePort(int replicaCount, String ephemeralRange) {
        int[] bounds = Arrays.stream(ephemeralRange.split("\\s+"))
                .mapToInt(Integer::parseInt)
                .toArray();
        IntStream preferred = drawBasePorts().filter(base -> base + PORTS_PER_CLUSTER <= bounds[0] || base > bounds[1]);
        return IntStream.concat(preferred, drawBasePorts())
                .filter(base -> PortReservation.getProcessWide()
                        .tryReservePorts(IntStream.range(base, base + replicaCount)
                                .flatMap(port -> IntStream.of(port, port + HTTP_OFFSET))
                                .toArray()))
                .findFirst()
                .orElseThrow(() -> new CommandFailedException("found no free loopback ports; pass --base-port"));
    }

    private static IntStream drawBasePorts() {
        return ThreadLocalRandom.current().ints(MAX_ATTEMPTS, MIN_FREE_BASE_PORT, MAX_FREE_BASE_PORT);
    }
}
