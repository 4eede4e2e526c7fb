package io.ruthven.server.security;

import io.ruthven.client.config.CredentialsDirectory;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.handshake.HandshakeMessage;
import io.ruthven.protocol.handshake.HandshakeMessage.Challenge;
import io.ruthven.protocol.handshake.HandshakeMessage.Hello;
import io.ruthven.protocol.handshake.HandshakeMessage.Proof;
import io.ruthven.protocol.handshake.HandshakeMessage.Refusal;
import io.ruthven.protocol.handshake.HandshakeMessage.Refusal.Cause;
import io.ruthven.protocol.handshake.HandshakeMessage.Welcome;
import io.ruthven.protocol.handshake.Purpose;
import io.ruthven.protocol.handshake.Token;
import io.ruthven.runtime.Connection;
import io.ruthven.runtime.ConnectionHandler;
import io.ruthven.runtime.EventLoop;
import io.ruthven.runtime.Platform;
import java.net.InetSocketAddress;
import java.security.MessageDigest;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Authenticates incoming connections and moves each to the loop that serves its purpose. A connection closes within a
 * second after its credential leaves the registry.
 */
public final class Acceptor {
    private static final Logger LOG = LoggerFactory.getLogger(Acceptor.class);
    private static final long HANDSHAKE_TIMEOUT_NS = 10_000_000_000L;
    private static final long REVOCATION_CHECK_INTERVAL_NS = 500_000_000;
    private static final long MIN_LOG_INTERVAL_NS = 1_000_000_000;
    private static final int MIN_PENDING_HANDSHAKES = 128;
    private static final int MAX_PENDING_HANDSHAKES = 1024;

    /** The loop and handler of an authenticated connection. */
    public record Route(EventLoop loop, HandlerFactory handlerFactory) {}

    /** Runs on the loop of a {@link Route}. */
    @FunctionalInterface
    public interface HandlerFactory {
        ConnectionHandler createHandler(Connection connection, int protocolVersion);
    }

    private final Platform platform;
    private final EventLoop loop;
    private final int replicaId;
    private final Supplier<ClusterMembership> membership;
    private final Supplier<PrincipalRegistry> registrySource;
    private final int maxConnections;
    private final int maxPendingHandshakes;
    private final BiFunction<Purpose, Principal, Route> router;
    private final ArrayDeque<Handshake> pendingHandshakes = new ArrayDeque<>();
    private final AtomicInteger connectionCount = new AtomicInteger();
    private final CertificateExpiries expiries = new CertificateExpiries();
    private final AtomicLong refusalCount = new AtomicLong();
    private volatile PrincipalRegistry registry;
    private long nextLogNs;

    /**
     * @param registrySource may read a file; it is called only here and on {@code loop}, as are the other functions
     * @param maxConnections the number of authenticated connections above which only replicas are admitted
     */
    public Acceptor(
            Platform platform,
            EventLoop loop,
            int replicaId,
            Supplier<ClusterMembership> membership,
            Supplier<PrincipalRegistry> registrySource,
            int maxConnections,
            BiFunction<Purpose, Principal, Route> router) {
        this.platform = platform;
        this.loop = loop;
        this.replicaId = replicaId;
        this.membership = membership;
        this.registrySource = registrySource;
        this.maxConnections = maxConnections;
        this.maxPendingHandshakes =
                Math.min(MAX_PENDING_HANDSHAKES, Math.max(MIN_PENDING_HANDSHAKES, maxConnections / 4));
        this.router = router;
        this.registry = registrySource.get();
        this.nextLogNs = platform.getClock().getMonotonicNs();
    }

    public void listen(InetSocketAddress address) {
        loop.listen(address, this::startHandshake);
        loop.execute(this::reloadRegistryPeriodically);
    }

    /** Thread-safe, without I/O. */
    public boolean isRevoked(X509Certificate certificate) {
        return registry.findCertificate(certificate) == null;
    }

    /** Returns the distinct sets of sources that the gateway credentials allow. Thread-safe, without I/O. */
    public List<BitSet> listGatewaySources() {
        return registry.getCredentials().stream()
                .map(credential -> credential.principal().sources().toBitSet())
                .filter(sources -> !sources.isEmpty())
                .distinct()
                .toList();
    }

    /** Returns whether {@code otherId} may open consensus connections. Thread-safe, without I/O. */
    public boolean hasVoterCredential(int otherId) {
        return registry.getCredentials(CredentialsDirectory.formatReplicaName(otherId)).stream()
                .anyMatch(credential -> credential.principal().role() == Role.REPLICA);
    }

    public int getConnectionCount() {
        return connectionCount.get();
    }

    /** Includes a certificate that was presented to the HTTP port in {@link #listCertificateExpiryTimes}. Thread-safe. */
    public void recordCertificate(Principal principal, X509Certificate certificate) {
        expiries.recordCertificate(principal, certificate);
    }

    /** Returns when the certificate of each principal that has connected expires. Thread-safe. */
    public Map<String, Instant> listCertificateExpiryTimes() {
        return expiries.listExpiryTimes(registrySource.get());
    }

    public long getRefusalCount() {
        return refusalCount.get();
    }

    private void reloadRegistryPeriodically() {
        registry = registrySource.get();
        loop.schedule(REVOCATION_CHECK_INTERVAL_NS, this::reloadRegistryPeriodically);
    }

    private ConnectionHandler startHandshake(Connection connection) {
        // Evicting the oldest, unlike refusing the newest, keeps idle sockets from locking out valid clients.
        if (pendingHandshakes.size() == maxPendingHandshakes) {
            pendingHandshakes
                    .element()
                    .refuse(Cause.TOO_MANY_CONNECTIONS, maxPendingHandshakes + " handshakes are in progress");
        }
        Handshake handshake = new Handshake(connection);
        pendingHandshakes.add(handshake);
        connection.setFrameLimit(HandshakeMessage.MAX_FRAME_BYTES);
        loop.schedule(HANDSHAKE_TIMEOUT_NS, () -> handshake.onClosed("handshake timed out"));
        return handshake;
    }

    /** Runs on {@code owner} until the connection closes, whichever side closes it. */
    private void scheduleRevocationCheck(
            EventLoop owner,
            Connection connection,
            ConnectionHandler handler,
            Credential credential,
            @Nullable UUID clusterId) {
        owner.schedule(REVOCATION_CHECK_INTERVAL_NS, () -> {
            if (!connection.isClosed() && !registry.contains(credential)) {
                String name = credential.principal().name();
                LOG.info(
                        "Closing the connection of {} from {}: its credential was revoked or changed",
                        name,
                        connection.describePeer());
                connection.close();
                handler.onClosed("credential revoked");
            }
            if (!connection.isClosed()
                    && clusterId != null
                    && !clusterId.equals(membership.get().getClusterId())) {
                // The peer has verified the cluster ID only in the handshake.
                connection.close();
                handler.onClosed("this replica no longer belongs to cluster " + clusterId);
            }
            if (connection.isClosed()) {
                connectionCount.decrementAndGet();
            } else {
                scheduleRevocationCheck(owner, connection, handler, credential, clusterId);
            }
        });
    }

    private record PendingProof(Hello hello, Credential credential, byte[] expected) {}

    private final class Handshake implements ConnectionHandler {
        private final Connection connection;
        private @Nullable PendingProof pendingProof;

        Handshake(Connection connection) {
            this.connection = connection;
        }

        @Override
        public void onFrame(byte[] buffer, int offset, int length) {
            HandshakeMessage message;
            try {
                message = HandshakeMessage.decode(buffer, offset, length);
            } catch (MalformedDataException e) {
                refuse(Cause.PROTOCOL_ERROR, "malformed handshake: " + e.getMessage());
                return;
            }
            if (pendingProof == null && message instanceof Hello hello) {
                identifyPeer(hello);
            } else if (pendingProof != null
                    && message instanceof Proof proof
                    && MessageDigest.isEqual(pendingProof.expected(), proof.proof())) {
                admitPeer(pendingProof.hello(), pendingProof.credential());
            } else {
                refuse(Cause.UNAUTHENTICATED, "authentication failed: expected a valid hello or proof");
            }
        }

        @Override
        public void onClosed(String reason) {
            if (!pendingHandshakes.remove(this)) {
                return;
            }
            connection.close();
            long total = refusalCount.incrementAndGet();
            long nowNs = platform.getClock().getMonotonicNs();
            if (nowNs - nextLogNs >= 0) {
                nextLogNs = nowNs + MIN_LOG_INTERVAL_NS;
                LOG.warn(
                        "Handshake with {} failed: {} ({} failures since start)",
                        connection.describePeer(),
                        reason,
                        total);
            }
        }

        private void identifyPeer(Hello hello) {
            // A credential that was issued a moment ago must work at once.
            registry = registrySource.get();
            X509Certificate certificate = connection.getPeerCertificate();
            Credential credential = certificate != null
                    ? registry.findCertificate(certificate)
                    : registry.findToken(hello.tokenFingerprint());
            if (certificate != null && credential != null) {
                expiries.recordCertificate(credential.principal(), certificate);
            }
            Token token = credential == null ? null : credential.token();
            if (credential == null) {
                refuse(Cause.UNAUTHENTICATED, "authentication failed: the credential is unknown or revoked");
            } else if (hello.replicaId() != replicaId) {
                refuse(
                        Cause.WRONG_REPLICA,
                        "this address belongs to replica " + replicaId + ", not " + hello.replicaId());
            } else if (token == null) {
                admitPeer(hello, credential);
            } else {
                UUID nonce = new UUID(
                        platform.getRandom().nextLong(), platform.getRandom().nextLong());
                pendingProof = new PendingProof(hello, credential, token.computeClientProof(hello, nonce));
                sendMessage(new Challenge(nonce, token.computeServerProof(hello, nonce)));
            }
        }

        private void admitPeer(Hello hello, Credential credential) {
            boolean isReplica = credential.principal().role() == Role.REPLICA;
            boolean isConsensus = hello.purpose() == Purpose.CONSENSUS;
            // A replica whose ID is not final must hear its peers to adopt theirs. Raft checks each message too.
            UUID ownClusterId = isConsensus
                    ? membership.get().getFinalClusterId()
                    : membership.get().getClusterId();
            boolean isOtherCluster =
                    ownClusterId != null && hello.clusterId() != null && !ownClusterId.equals(hello.clusterId());
            if (isConsensus && !isReplica) {
                refuse(Cause.FORBIDDEN, "only a replica may open a consensus connection");
            } else if (isOtherCluster && isConsensus) {
                int peerId = credential.principal().getReplicaId();
                membership.get().onClusterMismatch(peerId);
                refuse(
                        Cause.WRONG_CLUSTER,
                        "replica " + peerId + " belongs to cluster " + hello.clusterId() + ", but replica " + replicaId
                                + " to cluster " + ownClusterId + "; check their data directories and addresses");
            } else if (isOtherCluster) {
                refuse(
                        Cause.WRONG_CLUSTER,
                        "the replica belongs to cluster " + ownClusterId + ", not " + hello.clusterId());
            } else if (!isReplica && connectionCount.get() >= maxConnections) {
                refuse(
                        Cause.TOO_MANY_CONNECTIONS,
                        "the replica has reached its limit of " + maxConnections + " connections");
            } else {

                sendMessage(new Welcome(ownClusterId, hello.protocolVersion()));
                moveConnection(
                        router.apply(hello.purpose(), credential.principal()),
                        credential,
                        hello.protocolVersion(),
                        ownClusterId);
            }
        }

        private void moveConnection(Route route, Credential credential, int protocolVersion, @Nullable UUID clusterId) {
            pendingHandshakes.remove(this);
            connectionCount.incrementAndGet();
            connection.setFrameLimit(Connection.MAX_FRAME_BYTES);
            connection.moveTo(route.loop(), moved -> {
                ConnectionHandler handler = route.handlerFactory().createHandler(moved, protocolVersion);
                scheduleRevocationCheck(route.loop(), moved, handler, credential, clusterId);
                return handler;
            });
        }

        private void refuse(Cause cause, String reason) {
            sendMessage(new Refusal(cause, reason));
            onClosed(reason);
        }

        private void sendMessage(HandshakeMessage message) {
            byte[] frame = message.encode();
            connection.send(frame, 0, frame.length);
        }
    }
}
