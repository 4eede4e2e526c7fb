package io.ruthven.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.util.ReferenceCountUtil;
import io.ruthven.client.config.TlsCredentials;
import io.ruthven.runtime.Connection;
import io.ruthven.runtime.ConnectionHandler;
import io.ruthven.runtime.EventLoop;
import io.ruthven.runtime.Platform;
import io.ruthven.runtime.nio.NioPlatform;
import io.ruthven.runtime.nio.PortReservation;
import io.ruthven.runtime.nio.TlsEngine;
import io.ruthven.runtime.nio.TlsEngineFactory;
import java.math.BigInteger;
import java.net.InetSocketAddress;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.KeyStore.PrivateKeyEntry;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Date;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every pairing of BoringSSL's and the JDK's engine, on loopback sockets, with a server that echoes frames. */
@Timeout(60)
@ParameterizedClass(name = "native client: {0}, native server: {1}")
@CsvSource({"true,true", "true,false", "false,true", "false,false"})
class TlsEngineTest {
    private static final String NATIVE_PROPERTY = "ruthven.tls.native";
    private static final String HOST = "127.0.0.1";
    private static final KeyType DEFAULT_KEY = new KeyType("EC", 256, "SHA256withECDSA");
    private static final byte[] FRAME = {1, 2, 3};

    private final boolean isClientNative;
    private final boolean isServerNative;
    private final InetSocketAddress address = PortReservation.getProcessWide().reserveAddress();
    private final List<Platform> platforms = new ArrayList<>();
    private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
    private final List<TlsEngine> clientEngines = new CopyOnWriteArrayList<>();
    private final List<TlsEngine> serverEngines = new CopyOnWriteArrayList<>();
    private final Semaphore releasedEngines = new Semaphore(0);
    private final BlockingQueue<Object> clientEvents = new LinkedBlockingQueue<>();
    private final BlockingQueue<String> serverCloseReasons = new LinkedBlockingQueue<>();
    private final PrivateKeyEntry client = DEFAULT_KEY.createIdentity("client", HOST);
    private final PrivateKeyEntry server = DEFAULT_KEY.createIdentity("server", HOST);

    TlsEngineTest(boolean isClientNative, boolean isServerNative) throws Exception {
        this.isClientNative = isClientNative;
        this.isServerNative = isServerNative;
    }

    @AfterEach
    void closePlatforms() {
        platforms.forEach(Platform::close);
        assertThat(fatalErrors).isEmpty();
    }

    @Test
    void carriesFramesOfEverySizeOnFirstAndLaterConnections() throws Exception {
        startServer(server, client);
        EventLoop loop = startClient(client, server);
        Random random = new Random(1);
        List<byte[]> frames = IntStream.range(0, 120)
                .mapToObj(index -> new byte[random.nextInt(Connection.MAX_FRAME_BYTES >> (index % 23))])
                .toList();
        frames.forEach(random::nextBytes);
        for (int connection = 0; connection < 3; connection++) {
            connectAndSend(loop, frames);
            for (byte[] expected : frames) {
                Object event = clientEvents.take();
                assertThat(event).as("server: %s", serverCloseReasons).isInstanceOf(byte[].class);
                assertThat(Arrays.mismatch((byte[]) event, expected)).isEqualTo(-1);
            }
        }
        assertThat(clientEngines).extracting(TlsEngine::usesDirectBuffers).containsOnly(isClientNative);
        assertThat(serverEngines).extracting(TlsEngine::usesDirectBuffers).containsOnly(isServerNative);
    }

    @ParameterizedTest
    @CsvSource({"RSA,2048,SHA256withRSA", "EC,384,SHA384withECDSA", "EC,521,SHA512withECDSA", "Ed25519,255,Ed25519"})
    void acceptsClientKey(String algorithm, int bitCount, String signature) throws Exception {
        PrivateKeyEntry identity = new KeyType(algorithm, bitCount, signature).createIdentity("client", HOST);
        startServer(server, identity);
        connectAndSend(startClient(identity, server), List.of(FRAME));
        assertThat(clientEvents.take()).isEqualTo(FRAME);
    }

    @ParameterizedTest
    @CsvSource({"RSA,2048,SHA256withRSA", "EC,384,SHA384withECDSA", "EC,521,SHA512withECDSA", "Ed25519,255,Ed25519"})
    void acceptsServerKey(String algorithm, int bitCount, String signature) throws Exception {
        PrivateKeyEntry identity = new KeyType(algorithm, bitCount, signature).createIdentity("server", HOST);
        startServer(identity, client);
        connectAndSend(startClient(client, identity), List.of(FRAME));
        assertThat(clientEvents.take()).isEqualTo(FRAME);
    }

    @Test
    void carriesOneFrameAtATime() throws Exception {
        startServer(server, client);
        EventLoop loop = startClient(client, server);
        Connection connection = CompletableFuture.supplyAsync(
                        () -> loop.connect(address, new Handler(clientEvents::add, clientEvents::add)), loop)
                .join();
        Random random = new Random(1);
        for (int length = 0; length < 2000; length++) {
            byte[] frame = new byte[length];
            random.nextBytes(frame);
            loop.execute(() -> connection.send(frame, 0, frame.length));
            assertThat(clientEvents.take()).isEqualTo(frame);
        }
    }

    @Test
    void clientRefusesCertificateOfAnotherHost() throws Exception {
        PrivateKeyEntry otherHost = DEFAULT_KEY.createIdentity("server", "127.0.0.2");
        startServer(otherHost, client);
        connectAndSend(startClient(client, otherHost), List.of(FRAME));
        assertThat(clientEvents.take()).asString().contains("No subject alternative names matching IP address " + HOST);
    }

    @Test
    void clientRefusesUntrustedServer() throws Exception {
        startServer(server, client);
        connectAndSend(startClient(client, client), List.of(FRAME));
        assertThat(clientEvents.take()).asString().contains("unable to find valid certification path");
        assertThat(serverCloseReasons.take()).containsPattern("(?i)alert.*certificate");
    }

    @Test
    void serverRefusesClientOfAuthorityWithTrustedNameAndOtherKey() throws Exception {
        startServer(server, DEFAULT_KEY.createIdentity("client", HOST));
        connectAndSend(startClient(client, server), List.of(FRAME));
        assertThat(serverCloseReasons.take()).contains("PKIX path");
        assertThat(clientEvents.take()).asString().containsIgnoringCase("alert");
    }

    /** A client sends no certificate if the server does not list its issuer. */
    @Test
    void serverRefusesClientWithoutCertificate() throws Exception {
        startServer(server, server);
        connectAndSend(startClient(client, server), List.of(FRAME));
        assertThat(serverCloseReasons.take()).containsIgnoringCase("certificate");
        assertThat(clientEvents.take()).asString().containsIgnoringCase("certificate");
    }

    @Test
    void serverRefusesTls12() throws Exception {
        startServer(server, client);
        var sockets = createCredentials(client, server, false).loadContext().getSocketFactory();
        try (SSLSocket socket = (SSLSocket) sockets.createSocket(HOST, address.getPort())) {
            socket.setEnabledProtocols(new String[] {"TLSv1.2"});
            assertThatThrownBy(socket::startHandshake)
                    .isInstanceOf(SSLException.class)
                    .hasMessageContaining("protocol_version");
        }
    }

    @Test
    void releasesEachEngineOnceAtWhicheverStageItsConnectionCloses() throws Exception {
        int connectionCount = 100;
        startServer(server, client);
        EventLoop loop = startClient(client, server);
        for (int index = 0; index < connectionCount; index++) {
            long lifetimeNs = (long) index * index * 4000;
            loop.execute(() -> {
                Connection connection = loop.connect(address, new Handler(frame -> {}, reason -> {}));
                connection.send(FRAME, 0, FRAME.length);
                loop.schedule(lifetimeNs, connection::close);
            });
            releasedEngines.acquire(2);
        }
        platforms.forEach(Platform::close);
        assertThat(releasedEngines.availablePermits()).isZero();
        for (List<TlsEngine> engines : List.of(clientEngines, serverEngines)) {
            assertThat(engines)
                    .hasSize(connectionCount)
                    .noneMatch(engine -> ReferenceCountUtil.refCnt(engine.sslEngine()) > 0);
        }
    }

    /** The server answers one request with the whole stream. */
    void receiveStream(int frameBytes, int frameCount) throws InterruptedException {
        byte[] frame = new byte[frameBytes];
        startLoop(createCredentials(server, client, isServerNative), serverEngines)
                .listen(
                        address,
                        connection -> new Handler(
                                request -> IntStream.range(0, frameCount)
                                        .forEach(index -> connection.send(frame, 0, frameBytes)),
                                serverCloseReasons::add));
        connectAndSend(startClient(client, server), List.of(FRAME));
        for (int index = 0; index < frameCount; index++) {
            assertThat(clientEvents.take()).as("server: %s", serverCloseReasons).isInstanceOf(byte[].class);
        }
    }

    private void startServer(PrivateKeyEntry identity, PrivateKeyEntry trusted) {
        startLoop(createCredentials(identity, trusted, isServerNative), serverEngines)
                .listen(
                        address,
                        connection ->
                                new Handler(frame -> connection.send(frame, 0, frame.length), serverCloseReasons::add));
    }

    private EventLoop startClient(PrivateKeyEntry identity, PrivateKeyEntry trusted) {
        return startLoop(createCredentials(identity, trusted, isClientNative), clientEngines);
    }

    private EventLoop startLoop(TlsCredentials credentials, List<TlsEngine> engines) {
        Platform platform =
                new NioPlatform(new RecordingFactory(credentials, engines, releasedEngines), fatalErrors::add);
        platforms.add(platform);
        return platform.startEventLoop("loop", 0);
    }

    private void connectAndSend(EventLoop loop, List<byte[]> frames) {
        loop.execute(() -> {
            Connection connection = loop.connect(address, new Handler(clientEvents::add, clientEvents::add));
            frames.forEach(frame -> connection.send(frame, 0, frame.length));
        });
    }

    private static TlsCredentials createCredentials(
            PrivateKeyEntry identity, PrivateKeyEntry trusted, boolean isNative) {
        System.setProperty(NATIVE_PROPERTY, String.valueOf(isNative));
        try {
            return new TlsCredentials(identity, List.of((X509Certificate) trusted.getCertificate()));
        } finally {
            System.clearProperty(NATIVE_PROPERTY);
        }
    }

    private record KeyType(String algorithm, int bitCount, String signature) {
        /** Creates a key and a self-signed certificate. */
        PrivateKeyEntry createIdentity(String commonName, String ipAddress) throws Exception {
            KeyPairGenerator generator = KeyPairGenerator.getInstance(algorithm);
            generator.initialize(bitCount);
            KeyPair keys = generator.generateKeyPair();
            X500Principal name = new X500Principal("CN=" + commonName);
            Date notBefore = Date.from(Instant.now().minusSeconds(3600));
            Date notAfter = Date.from(Instant.now().plusSeconds(3600));
            var signed = new JcaX509v3CertificateBuilder(
                            name, BigInteger.ONE, notBefore, notAfter, name, keys.getPublic())
                    .addExtension(
                            Extension.subjectAlternativeName,
                            false,
                            new GeneralNames(new GeneralName(GeneralName.iPAddress, ipAddress)))
                    .build(new JcaContentSignerBuilder(signature).build(keys.getPrivate()));
            return new PrivateKeyEntry(
                    keys.getPrivate(),
                    new X509Certificate[] {new JcaX509CertificateConverter().getCertificate(signed)});
        }
    }

    private record RecordingFactory(TlsEngineFactory delegate, List<TlsEngine> engines, Semaphore released)
            implements TlsEngineFactory {
        @Override
        public TlsEngine createClientEngine(InetSocketAddress server) {
            return recordEngine(delegate.createClientEngine(server));
        }

        @Override
        public TlsEngine createServerEngine() {
            return recordEngine(delegate.createServerEngine());
        }

        private TlsEngine recordEngine(TlsEngine engine) {
            engines.add(engine);
            return new TlsEngine(engine.sslEngine(), engine.usesDirectBuffers(), () -> {
                engine.releaseAction().run();
                released.release();
            });
        }
    }

    private record Handler(Consumer<byte[]> frameConsumer, Consumer<String> reasonConsumer)
            implements ConnectionHandler {
        @Override
        public void onFrame(byte[] buffer, int offset, int length) {
            frameConsumer.accept(Arrays.copyOfRange(buffer, offset, offset + length));
        }

        @Override
        public void onClosed(String reason) {
            reasonConsumer.accept(reason);
        }
    }
}
