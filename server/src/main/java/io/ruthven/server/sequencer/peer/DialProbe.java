package io.ruthven.server.sequencer.peer;

import io.ruthven.client.config.TlsCredentials;
import io.ruthven.client.transport.DialHandler;
import io.ruthven.client.transport.Dialer;
import io.ruthven.protocol.handshake.HandshakeMessage.Refusal;
import io.ruthven.protocol.handshake.HandshakeMessage.Welcome;
import io.ruthven.protocol.handshake.Purpose;
import io.ruthven.runtime.Connection;
import io.ruthven.runtime.EventLoop;
import io.ruthven.server.sequencer.context.SequencerEnvironment;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens a new connection to a peer periodically, as a new client would. The consensus link says nothing about that: it
 * stays open through a new firewall rule or an expired certificate, and the peer may have dialed it.
 */
final class DialProbe {
    private static final Logger LOG = LoggerFactory.getLogger(DialProbe.class);
    private static final long INTERVAL_NS = 2_000_000_000L;
    private static final long RETRY_INTERVAL_NS = 500_000_000;
    private static final long TIMEOUT_NS = 3_000_000_000L;
    private static final int MIN_FAILURE_COUNT = 2;

    private final SequencerEnvironment environment;
    private final EventLoop loop;
    private final int peerId;
    private volatile boolean isPeerConnected;
    private volatile boolean isStopped;
    private volatile int failureCount;

    /** {@code loop} is not the sequencer's, which a TLS handshake would delay. */
    DialProbe(SequencerEnvironment environment, EventLoop loop, int peerId) {
        this.environment = environment;
        this.loop = loop;
        this.peerId = peerId;
    }

    void start() {
        loop.execute(() -> loop.schedule(RETRY_INTERVAL_NS, this::startAttempt));
    }

    void stop() {
        isStopped = true;
    }

    /** A peer without a consensus link is not probed, so that its downtime does not count against it afterwards. */
    void setPeerConnected(boolean isConnected) {
        isPeerConnected = isConnected;
    }

    boolean isFailing() {
        return failureCount >= MIN_FAILURE_COUNT;
    }

    private void startAttempt() {
        if (isStopped) {
            return;
        }
        if (isPeerConnected && environment.config().hasAddress(peerId)) {
            Handler handler = new Handler();
            handler.attempt = environment.dialer().connect(loop, peerId, Purpose.BULK, null, handler);
            loop.schedule(TIMEOUT_NS, () -> handler.onClosed("the handshake timed out"));
        } else {
            failureCount = 0;
            loop.schedule(RETRY_INTERVAL_NS, this::startAttempt);
        }
    }

    private void recordResult(@Nullable String failure) {
        int count = failure == null || hasOwnCertificateExpired() ? 0 : Math.min(failureCount, MIN_FAILURE_COUNT) + 1;
        if (count == MIN_FAILURE_COUNT) {
            LOG.warn("Replica {} runs, but accepts no new connection: {}", peerId, failure);
        }
        failureCount = count;
        loop.schedule(count == 0 || isFailing() ? INTERVAL_NS : RETRY_INTERVAL_NS, this::startAttempt);
    }

    private boolean hasOwnCertificateExpired() {
        TlsCredentials tls = environment.config().getTlsCredentials();
        return tls != null
                && tls.loadExpiryTime()
                        .isBefore(Instant.EPOCH.plusMillis(
                                environment.platform().getClock().getEpochMicros() / 1000));
    }

    private final class Handler implements DialHandler {
        private Dialer.@Nullable Attempt attempt;

        @Override
        public void onAuthenticated(Connection connection, Welcome welcome) {
            finishAttempt(null);
        }

        /** A replica at its limit of connections is overloaded, which another leader would be too. */
        @Override
        public void onRefused(Refusal refusal) {
            finishAttempt(refusal.cause() == Refusal.Cause.TOO_MANY_CONNECTIONS ? null : refusal.message());
        }

        @Override
        public void onFrame(byte[] buffer, int offset, int length) {}

        @Override
        public void onClosed(String reason) {
            finishAttempt(reason);
        }

        private void finishAttempt(@Nullable String failure) {
            if (attempt != null) {
                attempt.close();
                attempt = null;
                recordResult(failure);
            }
        }
    }
}
