package io.ruthven.client.transport;

import io.ruthven.client.config.ClusterConfig;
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
import java.security.MessageDigest;
import java.security.cert.X509Certificate;
import java.util.UUID;
import java.util.function.Predicate;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import org.jspecify.annotations.Nullable;

/** Opens connections to replicas and runs the initiator's side of the handshake. */
public final class Dialer {
    private static final long HANDSHAKE_TIMEOUT_NS = 5_000_000_000L;
    private static final long REVOCATION_CHECK_INTERVAL_NS = 500_000_000;

    private final Platform platform;
    private final ClusterConfig config;
    private final Predicate<X509Certificate> isRevoked;

    public Dialer(Platform platform, ClusterConfig config) {
        this(platform, config, config::isRevoked);
    }

    /** Creates a replica's dialer, for which its registry decides whether a server's certificate is revoked. */
    public Dialer(Platform platform, ClusterConfig config, Predicate<X509Certificate> isRevoked) {
        this.platform = platform;
        this.config = config;
        this.isRevoked = isRevoked;
    }

    /**
     * Starts to connect; must be called on {@code loop}. {@link DialHandler#onAuthenticated} receives the connection.
     *
     * @param clusterId makes a replica of any other cluster refuse the connection; null accepts any cluster
     */
    public Attempt connect(
            EventLoop loop, int replicaId, Purpose purpose, @Nullable UUID clusterId, DialHandler handler) {
        Attempt attempt = new Attempt(loop, replicaId, purpose, clusterId, handler);
        // Only a session gains from pacing, and a replica without it would make the others dial twice.
        attempt.startHandshake(
                purpose == Purpose.SESSION ? HandshakeMessage.PROTOCOL_VERSION : HandshakeMessage.PACING_VERSION - 1);
        return attempt;
    }

    /** Returns true if the subject's common name is {@code replica-K} for this {@code replicaId}. */
    public static boolean namesReplica(X509Certificate certificate, int replicaId) {
        try {
            Rdn expected = new Rdn("CN", CredentialsDirectory.formatReplicaName(replicaId));
            return new LdapName(certificate.getSubjectX500Principal().getName())
                    .getRdns()
                    .contains(expected);
        } catch (InvalidNameException e) {
            return false;
        }
    }

    /** One call of {@link #connect}. It takes another socket for each protocol version that the replica refuses. */
    public final class Attempt {
        private final EventLoop loop;
        private final int replicaId;
        private final Purpose purpose;
        private final @Nullable UUID clusterId;
        private final DialHandler handler;
        private @Nullable Connection connection;

        private Attempt(EventLoop loop, int replicaId, Purpose purpose, @Nullable UUID clusterId, DialHandler handler) {
            this.loop = loop;
            this.replicaId = replicaId;
            this.purpose = purpose;
            this.clusterId = clusterId;
            this.handler = handler;
        }

        /** Closes the connection, authenticated or not, without a call to the handler. */
        public void close() {
            if (connection != null) {
                connection.close();
            }
        }

        private void startHandshake(int protocolVersion) {
            Token token = config.getToken();
            UUID nonce = new UUID(
                    platform.getRandom().nextLong(), platform.getRandom().nextLong());
            String fingerprint = token == null ? "" : token.computeFingerprint();
            Hello hello = new Hello(protocolVersion, purpose, replicaId, clusterId, fingerprint, nonce);
            Handshake handshake = new Handshake(this, hello, token);
            connection = handshake.connection;
            handshake.sendMessage(hello);
            loop.schedule(HANDSHAKE_TIMEOUT_NS, handshake::closeIfIncomplete);
        }
    }

    private final class Handshake implements ConnectionHandler {
        private final Attempt attempt;
        private final EventLoop loop;
        private final Hello hello;
        private final @Nullable Token token;
        private final DialHandler handler;
        private final Connection connection;
        private boolean hasServerProof;
        private boolean isAuthenticated;

        Handshake(Attempt attempt, Hello hello, @Nullable Token token) {
            this.attempt = attempt;
            this.loop = attempt.loop;
            this.hello = hello;
            this.token = token;
            this.handler = attempt.handler;
            this.connection = loop.connect(config.getAddress(hello.replicaId()), this);
            connection.setFrameLimit(HandshakeMessage.MAX_FRAME_BYTES);
        }

        @Override
        public void onFrame(byte[] buffer, int offset, int length) {
            if (isAuthenticated) {
                handler.onFrame(buffer, offset, length);
                return;
            }
            HandshakeMessage message;
            try {
                message = HandshakeMessage.decode(buffer, offset, length);
            } catch (MalformedDataException e) {
                message = new Refusal(Cause.PROTOCOL_ERROR, "malformed handshake: " + e.getMessage());
            }
            if (message instanceof Refusal refusal) {
                abortHandshake(refusal);
            } else if (message instanceof Challenge challenge
                    && token != null
                    && MessageDigest.isEqual(challenge.proof(), token.computeServerProof(hello, challenge.nonce()))) {
                hasServerProof = true;
                sendMessage(new Proof(token.computeClientProof(hello, challenge.nonce())));
            } else if (message instanceof Welcome welcome && (hasServerProof || hasReplicaCertificate())) {
                completeHandshake(welcome);
            } else {
                abortHandshake(new Refusal(
                        Cause.UNAUTHENTICATED, "the server did not prove that it is replica " + hello.replicaId()));
            }
        }

        @Override
        public void onDrained() {
            if (isAuthenticated) {
                handler.onDrained();
            }
        }

        @Override
        public void onClosed(String reason) {
            handler.onClosed(reason);
        }

        private boolean hasReplicaCertificate() {
            X509Certificate certificate = connection.getPeerCertificate();
            return certificate != null && namesReplica(certificate, hello.replicaId()) && !isRevoked.test(certificate);
        }

        private void completeHandshake(Welcome welcome) {
            isAuthenticated = true;
            connection.setFrameLimit(Connection.MAX_FRAME_BYTES);
            X509Certificate certificate = connection.getPeerCertificate();
            if (certificate != null) {
                scheduleRevocationCheck(certificate);
            }
            handler.onAuthenticated(connection, welcome);
        }

        private void scheduleRevocationCheck(X509Certificate certificate) {
            loop.schedule(REVOCATION_CHECK_INTERVAL_NS, () -> {
                if (isRevoked.test(certificate)) {
                    closeConnection("the server's certificate was revoked");
                } else if (!connection.isClosed()) {
                    scheduleRevocationCheck(certificate);
                }
            });
        }

        private void closeIfIncomplete() {
            if (!isAuthenticated) {
                closeConnection("handshake timed out");
            }
        }

        private void closeConnection(String reason) {
            if (!connection.isClosed()) {
                connection.close();
                handler.onClosed(reason);
            }
        }

        private void abortHandshake(Refusal refusal) {
            connection.close();
            if (refusal.cause() == Cause.PROTOCOL_ERROR && hello.protocolVersion() > 1) {
                attempt.startHandshake(hello.protocolVersion() - 1);
            } else {
                handler.onRefused(refusal);
            }
        }

        private void sendMessage(HandshakeMessage message) {
            byte[] frame = message.encode();
            connection.send(frame, 0, frame.length);
        }
    }
}
