package io.ruthven.fix;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.BufferedOutputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Scanner;
import java.util.concurrent.FutureTask;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Logons over TLS. The venue sends its own in one write with the end of the handshake, which TLS 1.3 allows. */
@Timeout(120)
class TlsSessionTest {
    private static final String PASSWORD = "password";

    @TempDir
    static Path keyDirectory;

    @BeforeAll
    static void createKeyStores() throws Exception {
        for (String name : List.of("gateway", "venue", "foreign")) {
            createKeyStore(name);
        }
        createKeyStore("expired", "-startdate", "-2d", "-validity", "1", "-ext", "san=dns:localhost");
        createKeyStore("address", "-ext", "san=ip:127.0.0.1");
        createKeyStore("name", "-ext", "san=dns:localhost");
    }

    private static void createKeyStore(String name, String... options) throws Exception {
        List<String> command = new ArrayList<>(List.of(System.getProperty("java.home") + "/bin/keytool"));
        command.addAll(List.of("-genkeypair", "-keyalg", "EC", "-dname", "CN=test", "-storepass", PASSWORD));
        command.addAll(List.of("-keystore", keyDirectory.resolve(name).toString()));
        command.addAll(List.of(options));
        assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
    }

    @ParameterizedTest
    @CsvSource({
        "venue,venue,VENUE,true",
        "foreign,venue,VENUE,false",
        "venue,venue,UNKNOWN,false",
        "expired,expired,VENUE,false"
    })
    void acceptsOnlyTheVenuesCertificateAndCompId(
            String keyStoreName, String trustStoreName, String compId, boolean isAccepted, @TempDir Path directory)
            throws Exception {
        int port = GatewayFixture.reservePort();
        RunningGateway gateway =
                RunningGateway.start(loadSettings(directory, port, trustStoreName), new GatewayFixture());
        try (gateway;
                Socket socket = createContext(keyStoreName)
                        .getSocketFactory()
                        .createSocket(connectWhenListening(port), "localhost", port, true)) {
            socket.setSoTimeout(60_000);
            String logon = "35=A|34=1|49=" + compId + "|52=20260303-14:30:00|56=FIRM|98=0|108=30|";
            socket.getOutputStream().write(GatewayFixture.frameMessage(logon).getBytes(StandardCharsets.ISO_8859_1));
            Scanner input = new Scanner(socket.getInputStream(), StandardCharsets.ISO_8859_1);
            assertThat(input.findWithinHorizon("\00135=A\001", 0) != null).isEqualTo(isAccepted);
        }
    }

    /** The gateway connects to 127.0.0.1 by default. The certificates "venue" and "foreign" name the host "test". */
    @ParameterizedTest
    @CsvSource({
        "venue,venue,RuthvenCheckHostName=N,true",
        "venue,venue,'',false",
        "venue,foreign,RuthvenCheckHostName=N,false",
        "venue,,'',false",
        "expired,expired,SocketConnectHost=localhost,false",
        "address,address,'',true",
        "name,name,'',false",
        "name,name,SocketConnectHost=localhost,true",
        "address,address,SocketConnectHost=localhost,false",
        "venue,venue,'EndpointIdentificationAlgorithm=${ruthven.test.empty}',false"
    })
    void initiatorVerifiesTheVenue(
            String keyStoreName, String trustStoreName, String setting, boolean isAccepted, @TempDir Path directory)
            throws Exception {
        System.setProperty("ruthven.test.empty", "");
        try (ServerSocket listener = createContext(keyStoreName)
                .getServerSocketFactory()
                .createServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            RunningGateway gateway = RunningGateway.start(
                    GatewayFixture.loadInitiatorSettings(
                            directory,
                            listener.getLocalPort(),
                            "SocketUseSSL=Y",
                            trustStoreName == null
                                    ? "SocketConnectHost=localhost"
                                    : "SocketTrustStore=" + keyDirectory.resolve(trustStoreName)
                                            + "\nSocketTrustStorePassword=" + PASSWORD,
                            setting),
                    new GatewayFixture());
            try (gateway;
                    Socket socket = listener.accept()) {
                Scanner input = new Scanner(socket.getInputStream(), StandardCharsets.ISO_8859_1);
                assertThat(input.findWithinHorizon("\00135=A\001", 0) != null).isEqualTo(isAccepted);
            }
        }
    }

    @Test
    void initiatorTriesTheNextHostAfterARefusedCertificate(@TempDir Path directory) throws Exception {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        try (ServerSocket primary =
                        createContext("foreign").getServerSocketFactory().createServerSocket(0, 1, loopback);
                ServerSocket backup =
                        createContext("address").getServerSocketFactory().createServerSocket(0, 1, loopback)) {
            FutureTask<Void> handshakes = new FutureTask<>(() -> {
                while (true) {
                    try (Socket socket = primary.accept()) {
                        new Scanner(socket.getInputStream(), StandardCharsets.ISO_8859_1).forEachRemaining(token -> {});
                    }
                }
            });
            new Thread(handshakes).start();
            backup.setSoTimeout(60_000);
            RunningGateway gateway = RunningGateway.start(
                    GatewayFixture.loadInitiatorSettings(
                            directory,
                            primary.getLocalPort(),
                            "SocketConnectHost1=127.0.0.1",
                            "SocketConnectPort1=" + backup.getLocalPort(),
                            "SocketUseSSL=Y",
                            "SocketTrustStore=" + keyDirectory.resolve("address"),
                            "SocketTrustStorePassword=" + PASSWORD),
                    new GatewayFixture());
            try (gateway;
                    Socket socket = backup.accept()) {
                Scanner input = new Scanner(socket.getInputStream(), StandardCharsets.ISO_8859_1);
                assertThat(input.findWithinHorizon("\00135=A\001", 0)).isNotNull();
            }
        }
    }

    /** The proxy runs on the second configured host, and the tunnel leads to the first. */
    @ParameterizedTest
    @CsvSource({"name,true", "address,false"})
    void initiatorVerifiesTheTargetOfItsProxy(String keyStoreName, boolean isAccepted, @TempDir Path directory)
            throws Exception {
        try (ServerSocket proxy = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            RunningGateway gateway = RunningGateway.start(
                    GatewayFixture.loadInitiatorSettings(
                            directory,
                            proxy.getLocalPort(),
                            "SocketConnectHost=localhost",
                            "SocketConnectHost1=127.0.0.1",
                            "SocketConnectPort1=1",
                            "ProxyType=http",
                            "ProxyHost=127.0.0.1",
                            "ProxyPort=" + proxy.getLocalPort(),
                            "SocketUseSSL=Y",
                            "SocketTrustStore=" + keyDirectory.resolve(keyStoreName),
                            "SocketTrustStorePassword=" + PASSWORD),
                    new GatewayFixture());
            try (gateway;
                    Socket tunnel = proxy.accept()) {
                assertThat(new Scanner(tunnel.getInputStream(), StandardCharsets.ISO_8859_1)
                                .findWithinHorizon("(?s)^.*?\r\n\r\n", 0))
                        .containsPattern("^CONNECT \\S+:" + proxy.getLocalPort() + " ");
                tunnel.getOutputStream().write("HTTP/1.1 200 OK\r\n\r\n".getBytes(StandardCharsets.ISO_8859_1));
                Socket venue = createContext(keyStoreName).getSocketFactory().createSocket(tunnel, null, true);
                Scanner input = new Scanner(venue.getInputStream(), StandardCharsets.ISO_8859_1);
                assertThat(input.findWithinHorizon("\00135=A\001", 0) != null).isEqualTo(isAccepted);
            }
        }
    }

    @Test
    void refusesAMissingTrustStore(@TempDir Path directory) throws Exception {
        GatewaySettings settings = GatewayFixture.loadInitiatorSettings(
                directory, GatewayFixture.reservePort(), "SocketUseSSL=Y", "SocketTrustStore=missing.p12");
        assertThatThrownBy(new FixGateway(settings, new GatewayFixture())::run)
                .hasMessageContainingAll("SocketTrustStore", "missing.p12");
    }

    /** Only checks the settings, so no test connects to these hosts. */
    @ParameterizedTest
    @ValueSource(
            strings = {"SocketConnectHost=192.0.2.1", "SocketConnectHost1=127.0.0.1.invalid", "ProxyHost=proxy.invalid"
            })
    void plaintextOffLoopbackNeedsASetting(String host, @TempDir Path directory) throws Exception {
        TransportSecurity refused = new TransportSecurity(GatewayFixture.loadInitiatorSettings(directory, 1, host));
        assertThatThrownBy(refused::checkTransport).hasMessageContainingAll(host, "RuthvenAllowPlaintext");
        for (String line :
                List.of(host + "\nRuthvenAllowPlaintext=Y", "SocketConnectHost=localhost", "SocketConnectHost=::1")) {
            new TransportSecurity(GatewayFixture.loadInitiatorSettings(directory, 1, line)).checkTransport();
        }
    }

    private static GatewaySettings loadSettings(Path directory, int port, String trustStoreName) throws IOException {
        return GatewayFixture.loadSettings(
                directory,
                "SocketAcceptPort=" + port,
                "SocketUseSSL=Y",
                "NeedClientAuth=Y",
                "SocketKeyStore=" + keyDirectory.resolve("gateway"),
                "SocketKeyStorePassword=" + PASSWORD,
                "SocketTrustStore=" + keyDirectory.resolve(trustStoreName),
                "SocketTrustStorePassword=" + PASSWORD);
    }

    private static Socket connectWhenListening(int port) throws IOException, InterruptedException {
        while (true) {
            try {
                return new CoalescingSocket(port);
            } catch (ConnectException e) {
                Thread.sleep(20);
            }
        }
    }

    private static SSLContext createContext(String keyStoreName) throws IOException, GeneralSecurityException {
        KeyManagerFactory keys = KeyManagerFactory.getInstance("PKIX");
        keys.init(loadKeyStore(keyStoreName), PASSWORD.toCharArray());
        TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
        trust.init(loadKeyStore("gateway"));
        SSLContext context = SSLContext.getInstance("TLSv1.3");
        context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
        return context;
    }

    private static KeyStore loadKeyStore(String name) throws IOException, GeneralSecurityException {
        return KeyStore.getInstance(keyDirectory.resolve(name).toFile(), PASSWORD.toCharArray());
    }

    /** Buffers its output until the next read. */
    private static final class CoalescingSocket extends Socket {
        private final OutputStream buffer;

        CoalescingSocket(int port) throws IOException {
            super(InetAddress.getLoopbackAddress(), port);
            buffer = new BufferedOutputStream(super.getOutputStream());
        }

        @Override
        public OutputStream getOutputStream() {
            return new OutputStream() {
                @Override
                public void write(int value) throws IOException {
                    buffer.write(value);
                }
            };
        }

        @Override
        public InputStream getInputStream() throws IOException {
            return new FilterInputStream(super.getInputStream()) {
                @Override
                public int read(byte[] bytes, int offset, int length) throws IOException {
                    buffer.flush();
                    return super.read(bytes, offset, length);
                }
            };
        }
    }
}
