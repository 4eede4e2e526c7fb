package io.ruthven.client;

import io.ruthven.client.config.ClusterConfig;
import io.ruthven.client.transport.Dialer;
import io.ruthven.client.transport.HistoryTracker;
import io.ruthven.client.transport.RequestConnection;
import io.ruthven.protocol.handshake.Purpose;
import io.ruthven.protocol.wire.ClusterDirectory;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.Response.Failure;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.runtime.EventLoop;
import io.ruthven.runtime.Platform;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A client's view of the cluster: a session with every replica, and the history that it has seen.
 * Because the session with the next leader is already open, a failover costs the client one notice.
 */
final class ClusterSessions {
    private final EventLoop loop;
    private final Dialer dialer;
    private final HistoryTracker history;
    private final SubmissionRouter router;
    private final boolean isPinned;
    private final Platform platform;
    private final ClusterConfig config;
    private final DirectorySelector directorySelector = new DirectorySelector();
    private final Runnable onChanged;

    /** Replaced as a whole, because a change may interrupt an iteration. */
    private List<ReplicaSession> sessions = new ArrayList<>();

    private boolean isClosed;
    private long leaderTerm;

    // Written on the event loop, read from any thread.
    private volatile int leaderId;
    private final AtomicLong electionCount = new AtomicLong();
    private volatile List<Integer> slowReplicaIds = List.of();
    private volatile String failureText = "";

    ClusterSessions(
            Platform platform,
            EventLoop loop,
            ClusterConfig config,
            ClientSettings settings,
            HistoryTracker history,
            Runnable onChanged) {

        this.loop = loop;
        this.dialer = new Dialer(platform, config);
        this.isPinned = settings.isPinned();
        this.platform = platform;
        this.config = config;
        this.onChanged = onChanged;
        this.router = new SubmissionRouter(this, platform.getClock());
        this.history = history;
        for (int replicaId : settings.selectReplicaIds(config)) {
            sessions.add(new ReplicaSession(this, platform, replicaId));
        }
    }

    /** Returns the history that a new client requires. */
    static HistoryTracker createHistory(ClusterConfig config, ClientSettings settings) {
        HistoryToken token = settings.historyToken();
        return token == null
                ? new HistoryTracker(config.getClusterId(), null, Watermark.NONE)
                : new HistoryTracker(config.getClusterId(), token.clusterId(), token.toWatermark());
    }

    List<ReplicaSession> getSessions() {
        return sessions;
    }

    List<Integer> getVoterIds() {
        return config.getReplicaIds();
    }

    SubmissionRouter getRouter() {
        return router;
    }

    HistoryTracker getHistory() {
        return history;
    }

    int getLeaderId() {
        return leaderId;
    }

    long getElectionCount() {
        return electionCount.get();
    }

    boolean isSlow(int replicaId) {
        return slowReplicaIds.contains(replicaId);
    }

    String describeFailures() {
        return failureText;
    }

    /** Returns a pinned replica, or else the self-declared leader with the highest term. */
    @Nullable
    ReplicaSession findSubmissionTarget() {
        return sessions.stream()
                .filter(
                        isPinned
                                ? session -> session.isClusterVerified() && session.getTerm() > 0
                                : ReplicaSession::isLeader)
                .max(Comparator.comparingLong(ReplicaSession::getTerm).thenComparing(ReplicaSession::canForward))
                .orElse(null);
    }

    /** Returns a refusal if a majority has refused this client and none admits it, so that waiting is pointless. */
    @Nullable
    Failure findPermanentFailure() {
        Failure refusal = null;
        int refusalCount = 0;
        for (ReplicaSession session : sessions) {
            Failure failure = session.getLastFailure();
            if (failure == null) {
                return null;
            }
            if (!failure.code().isRetryable()) {
                refusal = failure;
                refusalCount++;
            }
        }
        return refusalCount > sessions.size() / 2 ? refusal : null;
    }

    /** Sends {@code request} once, to one replica. */
    <T extends Response> CompletableFuture<T> callReplica(
            int replicaId, Request request, Class<T> type, long timeoutNs) {
        ReplicaSession session = findSession(replicaId);
        if (isClosed) {
            return CompletableFuture.failedFuture(new IllegalStateException("the client is closed"));
        }
        Failure conflict = history.getConfigurationConflict();
        if (conflict != null) {
            return CompletableFuture.failedFuture(new RequestFailedException(conflict.code(), conflict.message()));
        }
        if (session == null) {
            RequestConnection connection = connectSession(replicaId, new RequestConnection.Observer() {});
            return connection
                    .call(request, type, timeoutNs)
                    .whenComplete((response, error) -> connection.close("the call has ended"));
        }
        return session.openConnection().call(request, type, timeoutNs);
    }

    ClusterConfig getConfig() {
        return config;
    }

    RequestConnection connectSession(int replicaId, RequestConnection.Observer observer) {
        return new RequestConnection(dialer, loop, replicaId, Purpose.SESSION, history.getClusterId(), observer);
    }

    /** Pins the cluster of a serving replica or of a majority, because any other replica may have a foreign disk. */
    void verifySessions() {
        for (ReplicaSession session : sessions) {
            UUID clusterId = session.getNamedClusterId();
            if (clusterId != null
                    && history.getClusterId() == null
                    && (session.claimsToServe() || isNamedByMajority(clusterId))) {
                history.checkClusterId(clusterId);
            }
        }
        if (history.getClusterId() != null) {
            sessions.forEach(ReplicaSession::compareClusterIds);
        }
    }

    void connectToLeader(int reportedLeaderId) {
        ReplicaSession session = findSession(reportedLeaderId);
        if (session != null) {
            session.openConnection();
        }
    }

    void notifyChanged() {
        if (isClosed) {
            return;
        }
        followDirectory();
        ReplicaSession target = findSubmissionTarget();
        leaderId = target != null && target.isLeader() ? target.getReplicaId() : 0;
        if (target != null && target.knowsLeader() && target.getTerm() > leaderTerm) {
            electionCount.addAndGet(leaderTerm == 0 ? 0 : 1);
            leaderTerm = target.getTerm();
        }
        slowReplicaIds = sessions.stream()
                .filter(ReplicaSession::isSlow)
                .map(ReplicaSession::getReplicaId)
                .toList();
        failureText = sessions.stream()
                .map(this::describeFailure)
                .filter(Objects::nonNull)
                .collect(Collectors.joining("; "));
        onChanged.run();
    }

    boolean isClosed() {
        return isClosed;
    }

    void close() {
        isClosed = true;
        sessions.forEach(session -> session.close("the client is closed"));
    }

    /** Keeps a session with each current voter, unless the client is restricted to some replicas. */
    private void followDirectory() {
        ClusterDirectory directory = directorySelector.selectDirectory(sessions);
        if (directory == null && config.getDirectory() == null) {
            directory = directorySelector.getSelected();
        }
        if (directory != null) {
            config.learnDirectory(directory);
        }
        List<Integer> voterIds = config.getReplicaIds();
        List<ReplicaSession> previous = sessions;
        if (isPinned
                || voterIds.equals(
                        previous.stream().map(ReplicaSession::getReplicaId).toList())) {
            return;
        }
        sessions = voterIds.stream()
                .map(id -> Objects.requireNonNullElseGet(findSession(id), () -> new ReplicaSession(this, platform, id)))
                .toList();
        sessions.stream().filter(session -> !previous.contains(session)).forEach(ReplicaSession::openConnection);
        previous.stream()
                .filter(session -> !voterIds.contains(session.getReplicaId()))
                .forEach(session -> session.close("it is no longer a voter"));
    }

    private @Nullable String describeFailure(ReplicaSession session) {
        if (isPinned && session.knowsLeader() && !session.isLeader() && !session.canForward()) {
            return "this client uses only replica " + session.getReplicaId() + ", which is not the leader";
        }
        Failure failure = session.getLastFailure();
        return failure == null ? null : failure.message();
    }

    private @Nullable ReplicaSession findSession(int replicaId) {
        return sessions.stream()
                .filter(session -> session.getReplicaId() == replicaId)
                .findFirst()
                .orElse(null);
    }

    private boolean isNamedByMajority(UUID clusterId) {
        return sessions.stream()
                        .filter(session -> clusterId.equals(session.getNamedClusterId()))
                        .count()
                > sessions.size() / 2;
    }
}
