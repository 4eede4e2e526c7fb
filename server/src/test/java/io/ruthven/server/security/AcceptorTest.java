package io.ruthven.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.client.config.ClusterConfig;
import io.ruthven.client.config.ClusterProperties;
import io.ruthven.client.config.ReplicaAddress;
import io.ruthven.client.transport.DialHandler;
import io.ruthven.client.transport.Dialer;
import io.ruthven.protocol.handshake.HandshakeMessage;
import io.ruthven.protocol.handshake.HandshakeMessage.Refusal;
import io.ruthven.protocol.handshake.HandshakeMessage.Welcome;
import io.ruthven.protocol.handshake.Purpose;
import io.ruthven.protocol.handshake.Token;
import io.ruthven.runtime.Connection;
import io.ruthven.runtime.ConnectionHandler;
import io.ruthven.runtime.EventLoop;
import io.ruthven.runtime.Platform;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs both sides of the handshake on loopback sockets, against an acceptor that echoes frames. */
@Timeout(60)
class AcceptorTest {
    private static final UUID CLUSTER_ID = new UUID(1, 2);
    private static final Principal GATEWAY = new Principal("gateway", Role.GATEWAY, SourceSet.parse("1-3,7"));
    private static final String AUTHENTICATED = "authenticated";
    private static final int MAX_CONNECTIONS = 3;

    @TempDir
    Path directory;

    private final List<Platform> platforms = new ArrayList<>();
    private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
    private final BlockingQueue<Principal> admitted = new LinkedBlockingQueue<>();
    private final List<Integer> foreignReplicaIds = new CopyOnWriteArrayList<>();
    private Path configFile;

    @AfterEach
    void closePlatforms() {
        platforms.forEach(Platform::close);
        assertThat(fatalErrors).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void carriesFramesOfEverySizeForAuthenticatedPrincipal(boolean tls) throws Exception {
        startCluster(tls);
        Peer peer = connectAs("gateway");
        assertThat(peer.events.take()).isEqualTo(AUTHENTICATED);
        assertThat(admitted.take()).isEqualTo(GATEWAY);
        Random random = new Random(1);
        List<byte[]> frames = Stream.generate(() -> new byte[random.nextInt(1 << random.nextInt(23))])
                .limit(100)
                .toList();
        frames.forEach(random::nextBytes);
        frames.forEach(peer::sendFrame);
        for (byte[] expected : frames) {
            assertThat(Arrays.mismatch((byte[]) peer.events.take(), expected)).isEqualTo(-1);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rotatesAndRevokesWithoutRestart(boolean tls) throws Exception {
        startCluster(tls);
        Peer beforeRotation = connectAs("gateway");
        assertThat(beforeRotation.events.take()).isEqualTo(AUTHENTICATED);
        try (CredentialStore store = new CredentialStore(configFile)) {
            store.rotateCredential("gateway", null);
            store.rotateCredential("replica-1", null);
            Peer afterRotation = connectAs("gateway");
            assertThat(afterRotation.events.take()).isEqualTo(AUTHENTICATED);

            store.revokeCredentials("gateway", true);
            assertThat(beforeRotation.events.take()).asString().startsWith("closed");
            afterRotation.sendFrame(new byte[] {7});
            assertThat(afterRotation.events.take()).isEqualTo(new byte[] {7});

            store.revokeCredentials("gateway", false);
            assertThat(afterRotation.events.take()).asString().startsWith("closed");
        }
        assertThat(connectAs("gateway").events.take()).isEqualTo(Refusal.Cause.UNAUTHENTICATED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesWrongRoleAndWrongCluster(boolean tls) throws Exception {
        startCluster(tls);
        ClusterConfig administrator = ClusterConfig.load(configFile);
        assertThat(new Peer(administrator).dial(Purpose.CONSENSUS, null).events.take())
                .isEqualTo(Refusal.Cause.FORBIDDEN);
        assertThat(new Peer(administrator)
                        .dial(Purpose.BULK, new UUID(9, 9))
                        .events
                        .take())
                .isEqualTo(Refusal.Cause.WRONG_CLUSTER);
        assertThat(admitted).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesValidReplicaCredentialWithAnotherClusterId(boolean tls) throws Exception {
        startCluster(tls);
        Peer replica = new Peer(ClusterConfig.loadForReplica(configFile, 1));
        assertThat(replica.dial(Purpose.CONSENSUS, new UUID(9, 9)).events.take())
                .isEqualTo(Refusal.Cause.WRONG_CLUSTER);
        assertThat(admitted).isEmpty();
        assertThat(foreignReplicaIds).containsExactly(1);
        assertThat(replica.dial(Purpose.CONSENSUS, null).events.take()).isEqualTo(AUTHENTICATED);
    }

    @Test
    void exemptsOnlyReplicasFromConnectionLimit() throws Exception {
        startCluster(false);
        for (int index = 0; index < MAX_CONNECTIONS; index++) {
            assertThat(connectAs("gateway").events.take()).isEqualTo(AUTHENTICATED);
        }
        assertThat(connectAs("gateway").events.take()).isEqualTo(Refusal.Cause.TOO_MANY_CONNECTIONS);
        assertThat(connectAs("replica-1").events.take()).isEqualTo(AUTHENTICATED);
    }

    @Test
    void refusesFingerprintWithoutProof() throws Exception {
        startCluster(false);
        ClusterConfig config = ClusterConfig.load(configFile);
        Peer peer = new Peer(config);
        peer.loop.execute(() -> peer.connection = peer.loop.connect(config.getAddress(1), peer));
        peer.sendFrame(new HandshakeMessage.Hello(
                        1, Purpose.SESSION, 1, null, config.getToken().computeFingerprint(), CLUSTER_ID)
                .encode());
        var challenge = (HandshakeMessage.Challenge) peer.takeHandshakeMessage();
        peer.sendFrame(new HandshakeMessage.Proof(challenge.proof()).encode());
        assertThat(((Refusal) peer.takeHandshakeMessage()).cause()).isEqualTo(Refusal.Cause.UNAUTHENTICATED);
        assertThat(admitted).isEmpty();
    }

    @Test
    void refusesPlaintextAndCertificateOfAnotherAuthority() throws Exception {
        startCluster(true);
        List<ReplicaAddress> replicas = ClusterProperties.readFile(configFile).replicas();
        Path other = ClusterInitializer.createCluster(directory.resolve("other"), replicas, true, Map.of());
        copyFile("credentials/ca.crt", "other/credentials/ca.crt");
        Path plaintext = ClusterInitializer.createCluster(directory.resolve("plaintext"), replicas, false, Map.of());
        for (Path file : List.of(other, plaintext)) {
            assertThat(new Peer(ClusterConfig.load(file))
                            .dial(Purpose.SESSION, null)
                            .events
                            .take())
                    .isNotEqualTo(AUTHENTICATED);
        }
        assertThat(admitted).isEmpty();
    }

    @Test
    void clientRefusesServerWithGatewayCertificate() throws Exception {
        startCluster(true);
        copyFile("credentials/gateway.pem", "credentials/replica-1.pem");
        assertThat(connectAs("admin").events.take()).asString().startsWith("closed");
        assertThat(admitted).isEmpty();
    }

    @Test
    void runningClientFollowsChangedAddress() throws Exception {
        startCluster(false);
        ClusterConfig running = ClusterConfig.load(configFile);
        Peer peer = new Peer(running);
        platforms.get(0).close();
        InetSocketAddress moved = startAcceptor();
        while (!running.getAddress(1).equals(moved)) {
            Thread.sleep(20);
        }
        assertThat(peer.dial(Purpose.SESSION, null).events.take()).isEqualTo(AUTHENTICATED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void createsOnlyPrivateFiles(boolean tls) throws Exception {
        startCluster(tls);
        try (Stream<Path> files = Files.walk(directory.resolve("credentials"))) {
            assertThat(files)
                    .hasSizeGreaterThan(4)
                    .allSatisfy(file -> assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                            .endsWith("------"));
        }
    }

    @Test
    void refusesEveryTruncationOfRegistryWithoutQuotingToken() {
        String text = PrincipalFile.formatText(PrincipalRegistry.EMPTY.withToken(GATEWAY, new Token("confidential")));
        for (int length = 0; length < text.strip().length(); length++) {
            String prefix = text.substring(0, length);
            assertThatThrownBy(() -> PrincipalFile.parse(prefix)).hasMessage("setting format_version is missing");
        }
        assertThat(Credential.ofToken(GATEWAY, new Token("confidential")).toString())
                .doesNotContain("confidential");
    }

    private void startCluster(boolean tls) throws IOException {
        ReplicaAddress placeholder = new ReplicaAddress(1, ReplicaAddress.parseAddress("127.0.0.1:1"), null);
        configFile = ClusterInitializer.createCluster(directory, List.of(placeholder), tls, Map.of());
        startAcceptor();
        try (CredentialStore store = new CredentialStore(configFile)) {
            store.issueCredential(GATEWAY, null);
        }
    }

    /** Listens on a free port and writes its address to the configuration file. */
    private InetSocketAddress startAcceptor() throws IOException {
        ClusterConfig config = ClusterConfig.loadForReplica(configFile, 1);
        Platform platform = openPlatform(config);
        EventLoop sessionLoop = platform.startEventLoop("session", 0);
        Acceptor acceptor = new Acceptor(
                platform,
                platform.startEventLoop("acceptor", 0),
                1,
                FixedMembership::new,
                PrincipalFile.watch(config),
                MAX_CONNECTIONS,
                (purpose, principal) -> {
                    admitted.add(principal);
                    return new Acceptor.Route(
                            sessionLoop, (connection, protocolVersion) -> new EchoHandler(connection));
                });
        while (true) {
            String address = "127.0.0.1:" + new Random().nextInt(20_000, 32_000);
            try {
                acceptor.listen(ReplicaAddress.parseAddress(address));
                Files.writeString(
                        configFile, Files.readString(configFile).replaceFirst("address=.*", "address=" + address));
                return ReplicaAddress.parseAddress(address);
            } catch (UncheckedIOException e) {
                assertThat(e).hasMessageContaining("in use");
            }
        }
    }

    private Platform openPlatform(ClusterConfig config) {
        platforms.add(config.openPlatform(fatalErrors::add));
        return platforms.get(platforms.size() - 1);
    }

    private Peer connectAs(String principal) {
        return new Peer(ClusterConfig.loadForPrincipal(configFile, principal)).dial(Purpose.SESSION, CLUSTER_ID);
    }

    private void copyFile(String source, String target) throws IOException {
        Files.copy(directory.resolve(source), directory.resolve(target), StandardCopyOption.REPLACE_EXISTING);
    }

    private final class FixedMembership implements ClusterMembership {
        @Override
        public UUID getClusterId() {
            return CLUSTER_ID;
        }

        @Override
        public UUID getFinalClusterId() {
            return CLUSTER_ID;
        }

        @Override
        public void onClusterMismatch(int replicaId) {
            foreignReplicaIds.add(replicaId);
        }
    }

    private record EchoHandler(Connection connection) implements ConnectionHandler {
        @Override
        public void onFrame(byte[] buffer, int offset, int length) {
            connection.send(buffer, offset, length);
        }

        @Override
        public void onClosed(String reason) {}
    }

    private final class Peer implements DialHandler {
        final BlockingQueue<Object> events = new LinkedBlockingQueue<>();
        final EventLoop loop;
        final Dialer dialer;
        Connection connection;

        Peer(ClusterConfig config) {
            Platform platform = openPlatform(config);
            loop = platform.startEventLoop("peer", 0);
            dialer = new Dialer(platform, config);
        }

        Peer dial(Purpose purpose, UUID clusterId) {
            loop.execute(() -> dialer.connect(loop, 1, purpose, clusterId, this));
            return this;
        }

        void sendFrame(byte[] frame) {
            loop.execute(() -> connection.send(frame, 0, frame.length));
        }

        HandshakeMessage takeHandshakeMessage() throws InterruptedException {
            byte[] frame = (byte[]) events.take();
            return HandshakeMessage.decode(frame, 0, frame.length);
        }

        @Override
        public void onAuthenticated(Connection authenticated, Welcome welcome) {
            connection = authenticated;
            events.add(AUTHENTICATED);
        }

        @Override
        public void onRefused(Refusal refusal) {
            events.add(refusal.cause());
        }

        @Override
        public void onFrame(byte[] buffer, int offset, int length) {
            events.add(Arrays.copyOfRange(buffer, offset, offset + length));
        }

        @Override
        public void onClosed(String reason) {
            events.add("closed: " + reason);
        }
    }
}
