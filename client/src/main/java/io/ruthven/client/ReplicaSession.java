package io.ruthven.client;

import io.ruthven.client.transport.RequestConnection;
import io.ruthven.protocol.handshake.HandshakeMessage.Welcome;
import io.ruthven.protocol.wire.ClusterDirectory;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.ReadBarrier;
import io.ruthven.protocol.wire.ReplicaStatus;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.Response.Failure;
import io.ruthven.protocol.wire.Response.LeaderNotice;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.runtime.Clock;
import io.ruthven.runtime.Platform;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Keeps one connection to one replica open, and tracks what that replica says about itself. */
final class ReplicaSession implements RequestConnection.Observer {
    private static final long MIN_RECONNECT_DELAY_NS = 10_000_000;
    private static final long MAX_RECONNECT_DELAY_NS = 500_000_000;
    private static final long PROBE_INTERVAL_NS = 1_000_000_000;
    private static final long PROBE_TIMEOUT_NS = 2_000_000_000;
    private static final long MAX_PROBE_LATENCY_NS = 500_000_000;
    private static final LeaderNotice NO_NOTICE = new LeaderNotice(0, 0, false);

    private final ClusterSessions cluster;
    private final Clock clock;
    private final int replicaId;
    private final long probeIntervalNs;
    private @Nullable RequestConnection connection;
    private @Nullable Failure lastFailure;
    private LeaderNotice notice = NO_NOTICE;
    private @Nullable ClusterDirectory directory;
    private boolean isAuthenticated;

    /** False while the replica has named no cluster. It might join another, so its notices do not count yet. */
    private boolean isClusterVerified;

    private @Nullable UUID namedClusterId;
    private long reconnectDelayNs;
    private long observedMark;
    private long markAtTimeout = -1;
    private boolean isProbing;
    private boolean isConfirmingLeader;

    /** When to reconnect, to probe or to give up on a probe, whichever comes next. */
    private long deadlineNs;

    ReplicaSession(ClusterSessions cluster, Platform platform, int replicaId) {
        this.cluster = cluster;
        this.clock = platform.getClock();
        // Without jitter, gateways that start together probe every follower in the same instant.
        this.probeIntervalNs = platform.getRandom().nextLong(PROBE_INTERVAL_NS / 2, PROBE_INTERVAL_NS);
        this.replicaId = replicaId;
        this.deadlineNs = clock.getMonotonicNs();
    }

    int getReplicaId() {
        return replicaId;
    }

    long getTerm() {
        return notice.term();
    }

    boolean isClusterVerified() {
        return isClusterVerified;
    }

    boolean isLeader() {
        return isClusterVerified && notice.leaderId() == replicaId;
    }

    boolean isServing() {
        return isClusterVerified && notice.isServing();
    }

    int getLeaderId() {
        return notice.leaderId();
    }

    /** A notice of an old term may have been followed by others that still queue on a slow link. */
    boolean isSlow() {
        for (ReplicaSession other : cluster.getSessions()) {
            if (other.isLeader() && other.getTerm() > getTerm() && isServing()) {
                return true;
            }
        }
        return notice.isSlow();
    }

    void recordQueryTimeout() {
        markAtTimeout = connection == null ? -1 : connection.getReceiveMark();
    }

    /** Returns whether nothing has arrived since a query timed out, or for a while after a probe. */
    boolean isSilent() {
        boolean isProbeOverdue =
                isProbing && deadlineNs - clock.getMonotonicNs() < PROBE_TIMEOUT_NS - MAX_PROBE_LATENCY_NS;
        return connection != null && (isProbeOverdue || connection.getReceiveMark() == markAtTimeout);
    }

    boolean tracksClients() {
        return notice.tracksClients();
    }

    boolean canForward() {
        return isServing() && tracksClients() && knowsLeader() && !isLeader();
    }

    /** Runs {@code onConfirmed} if this follower obtains a read index, which shows that it reaches a live leader. */
    void confirmLeader(Runnable onConfirmed) {
        if (canForward() && !isConfirmingLeader) {
            isConfirmingLeader = true;
            openConnection()
                    .send(new Request.Read(new ReadBarrier(Watermark.NONE, true), new Query.Empty()), response -> {
                        isConfirmingLeader = false;
                        if (response instanceof Response.Answer) {
                            onConfirmed.run();
                        }
                    });
        }
    }

    boolean knowsLeader() {
        return notice.leaderId() != 0;
    }

    /** Returns why the previous connection closed, or null once another is authenticated. */
    @Nullable
    Failure getLastFailure() {
        return lastFailure;
    }

    /** Returns the current connection, or starts one without waiting for the reconnect delay. */
    RequestConnection openConnection() {
        if (connection == null) {
            connection = cluster.connectSession(replicaId, this);
        }
        return connection;
    }

    void checkTimeouts(long nowNs) {
        boolean isDue = nowNs - deadlineNs >= 0;
        if (connection == null || !isAuthenticated) {
            if (isDue) {
                openConnection();
            }
        } else if (connection.getReceiveMark() != observedMark) {
            observedMark = connection.getReceiveMark();
            isProbing = false;
            deadlineNs = nowNs + probeIntervalNs;
        } else if (isDue && isProbing) {
            connection.close("no response to a liveness probe");
        } else if (isDue) {
            isProbing = true;
            deadlineNs = nowNs + PROBE_TIMEOUT_NS;
            sendProbe();
        }
    }

    void close(String reason) {
        if (connection != null) {
            connection.close(reason);
        }
    }

    @Override
    public void onWelcome(Welcome welcome) {
        isAuthenticated = true;
        lastFailure = null;
        reconnectDelayNs = 0;
        observedMark = -1;
        verifyCluster(welcome.clusterId());
    }

    @Override
    public void onNotice(LeaderNotice received) {
        notice = received;
        if (namedClusterId == null) {
            sendProbe();
        } else if (!isClusterVerified) {
            cluster.verifySessions();
        }
        cluster.connectToLeader(received.leaderId());
        cluster.notifyChanged();
    }

    @Override
    public void onDirectory(ClusterDirectory received) {
        directory = received;
        cluster.notifyChanged();
    }

    /** Returns null unless the replica belongs to this client's cluster and has sent its directory. */
    @Nullable
    ClusterDirectory getDirectory() {
        return isClusterVerified ? directory : null;
    }

    @Override
    public void onClosed(Failure failure) {
        connection = null;
        markAtTimeout = -1;
        lastFailure = failure;
        notice = NO_NOTICE;
        directory = null;
        isAuthenticated = false;
        isClusterVerified = false;
        namedClusterId = null;
        deadlineNs = clock.getMonotonicNs() + reconnectDelayNs;
        reconnectDelayNs = Math.min(Math.max(reconnectDelayNs * 2, MIN_RECONNECT_DELAY_NS), MAX_RECONNECT_DELAY_NS);
        cluster.notifyChanged();
    }

    private void sendProbe() {
        openConnection().send(isClusterVerified ? new Request.Ping() : new Request.GetStatus(), response -> {
            if (response instanceof ReplicaStatus status) {
                verifyCluster(status.clusterId());
            }
        });
    }

    private void verifyCluster(@Nullable UUID clusterId) {
        if (clusterId != null && !isClusterVerified) {
            namedClusterId = clusterId;
            cluster.verifySessions();
        }
    }

    /** Returns the cluster of the connected replica, which need not be this client's. */
    @Nullable
    UUID getNamedClusterId() {
        return namedClusterId;
    }

    /** A voter of a replaced cluster that still runs keeps serving, but has no leader. */
    boolean claimsToServe() {
        return notice.isServing() && knowsLeader();
    }

    /** Requires that the client has a cluster ID. */
    void compareClusterIds() {
        if (namedClusterId == null || isClusterVerified) {
            return;
        }
        Failure conflict = cluster.getHistory().checkClusterId(namedClusterId);
        if (conflict == null) {
            isClusterVerified = true;
            cluster.notifyChanged();
        } else {
            openConnection().close(conflict.code(), conflict.message());
        }
    }
}
