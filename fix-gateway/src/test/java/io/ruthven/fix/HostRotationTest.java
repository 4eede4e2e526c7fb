package io.ruthven.fix;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HostRotationTest {
    @TempDir
    Path directory;

    /** The kernel accepts the primary's connections, and nothing answers them. */
    @Test
    void connectionWithoutALogonSelectsTheNextHost() throws Exception {
        try (ServerSocket primary = new ServerSocket(0, 100, InetAddress.getLoopbackAddress());
                ServerSocket backup = new ServerSocket(0, 100, InetAddress.getLoopbackAddress())) {
            GatewaySettings settings = GatewayFixture.loadInitiatorSettings(
                    directory,
                    primary.getLocalPort(),
                    "LogonTimeout=2",
                    "SocketConnectHost1=127.0.0.1",
                    "SocketConnectPort1=" + backup.getLocalPort());
            RunningGateway gateway = RunningGateway.start(settings, new ModelCluster());
            try (gateway) {
                byte[] prefix = {};
                // A connection that times out before the gateway has sent its Logon has no data.
                while (prefix.length == 0) {
                    try (Socket connection = backup.accept()) {
                        prefix = connection.getInputStream().readNBytes(9);
                    }
                }
                assertThat(prefix).asString(StandardCharsets.ISO_8859_1).isEqualTo("8=FIX.4.4");
            }
        }
    }
}
