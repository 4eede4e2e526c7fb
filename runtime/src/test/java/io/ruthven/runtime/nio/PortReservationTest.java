package io.ruthven.runtime.nio;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class PortReservationTest {
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

    @AutoClose
    private final PortReservation reservation = new PortReservation();

    @Test
    void reservedPortRefusesConnectionsExceptWhileAServerListens() throws IOException {
        int port = reservation.reservePort();
        for (int startCount = 0; startCount < 2; startCount++) {
            assertThatThrownBy(() -> new Socket(LOOPBACK, port).close()).isInstanceOf(ConnectException.class);
            try (ServerSocket listener = new ServerSocket(port, 1, LOOPBACK);
                    Socket client = new Socket(LOOPBACK, port);
                    Socket accepted = listener.accept()) {
                assertThat(accepted.getPort()).isEqualTo(client.getLocalPort());
            }
        }
    }

    /** With Linux's default range, about 14 of these binds would get a port that was only probed. */
    @Test
    void kernelAssignsNoReservedPort() throws IOException {
        Set<Integer> reservedPorts =
                Stream.generate(reservation::reservePort).limit(100).collect(Collectors.toSet());
        assertThat(reservedPorts).hasSize(100);
        for (int bindCount = 0; bindCount < 1000; bindCount++) {
            try (ServerSocket listener = new ServerSocket(0, 1, LOOPBACK)) {
                assertThat(reservedPorts).doesNotContain(listener.getLocalPort());
            }
        }
    }

    @Test
    void namedPortHasOneReservationAtATime() {
        int port = reserveUnlockedPort();
        try (PortReservation other = new PortReservation()) {
            assertThat(other.tryReservePorts(port)).isTrue();
            assertThat(reservation.tryReservePorts(port)).isFalse();
        }
        assertThat(reservation.tryReservePorts(port)).isTrue();
    }

    @Test
    void failedAttemptReservesNothing() throws IOException {
        int port = reserveUnlockedPort();
        try (ServerSocket listener = new ServerSocket(0, 1, LOOPBACK)) {
            assertThat(reservation.tryReservePorts(port, listener.getLocalPort()))
                    .isFalse();
        }
        assertThat(reservation.tryReservePorts(port)).isTrue();
    }

    /** Skips a port whose UDP port another process uses. */
    private int reserveUnlockedPort() {
        while (true) {
            int port = reservation.reservePort();
            try (PortReservation probe = new PortReservation()) {
                if (probe.tryReservePorts(port)) {
                    return port;
                }
            }
        }
    }
}
