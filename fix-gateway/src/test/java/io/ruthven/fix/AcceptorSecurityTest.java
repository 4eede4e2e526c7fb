package io.ruthven.fix;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.client.config.ConfigException;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quickfix.ConfigError;

/** An acceptor books the fills of whoever logs on, so its settings must not expose it without authentication. */
class AcceptorSecurityTest {
    private static final List<String> MUTUAL_TLS_LINES = List.of(
            "SocketAcceptAddress=0.0.0.0",
            "SocketUseSSL=Y",
            "NeedClientAuth=Y",
            "SocketKeyStore=gateway.p12",
            "SocketTrustStore=venue.p12");

    @TempDir
    Path directory;

    @Test
    void listensOnLoopbackByDefault() throws Exception {
        assertThat(getSetting(GatewayFixture.loadSettings(directory), "SocketAcceptAddress"))
                .isEqualTo("127.0.0.1");
    }

    @Test
    @Timeout(60)
    void closesAConnectionWithoutALogon() throws Exception {
        int port = GatewayFixture.reservePort();
        GatewaySettings settings = GatewayFixture.loadSettings(directory, "SocketAcceptPort=" + port, "LogonTimeout=1");
        RunningGateway gateway = RunningGateway.start(settings, new ModelCluster());
        try (gateway) {
            GatewayFixture.waitUntil(() -> {
                try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
                    socket.setSoTimeout(30_000);
                    assertThat(socket.getInputStream().read()).isEqualTo(-1);
                    return true;
                } catch (ConnectException e) {
                    return false;
                }
            });
        }
    }

    @Test
    void defaultsToTls13WithStoresBesideTheSettingsFile() throws Exception {
        GatewaySettings settings = loadSettings(MUTUAL_TLS_LINES.stream());
        assertThat(getSetting(settings, "EnabledProtocols")).isEqualTo("TLSv1.3");
        assertThat(Path.of(getSetting(settings, "SocketKeyStore"))).isEqualTo(directory.resolve("gateway.p12"));
        assertThat(Path.of(getSetting(settings, "SocketTrustStore"))).isEqualTo(directory.resolve("venue.p12"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"SocketUseSSL", "NeedClientAuth", "SocketKeyStore", "SocketTrustStore"})
    void refusesMissingSettingOffLoopback(String key) {
        assertRefusal(key, MUTUAL_TLS_LINES.stream().filter(line -> !line.startsWith(key)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"SocketUseSSL", "NeedClientAuth"})
    void refusesDisabledSettingOffLoopback(String key) {
        assertRefusal(key, MUTUAL_TLS_LINES.stream().map(line -> line.replace(key + "=Y", key + "=N")));
    }

    private void assertRefusal(String key, Stream<String> lines) {
        assertThatThrownBy(() -> loadSettings(lines))
                .isInstanceOf(ConfigException.class)
                .hasMessageContainingAll("SocketAcceptAddress=0.0.0.0", key);
    }

    private GatewaySettings loadSettings(Stream<String> lines) throws IOException {
        return GatewayFixture.loadSettings(directory, lines.toArray(String[]::new));
    }

    private static String getSetting(GatewaySettings settings, String key) throws ConfigError {
        return settings.sessionSettings.getString(settings.sessionId, key);
    }
}
