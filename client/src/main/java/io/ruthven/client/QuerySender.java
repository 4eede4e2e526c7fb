package io.ruthven.client;

import io.ruthven.client.transport.RequestConnection;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Frame;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.ReadBarrier;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.Response.Failure;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.runtime.Clock;
import io.ruthven.runtime.Platform;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sends queries to one serving replica and moves to the next when it fails or is silent. Each query carries the
 * client's watermark. Concurrent position reads also complete with positions that never decrease.
 */
final class QuerySender {
    private static final long FIRST_ATTEMPT_TIMEOUT_NS = 250_000_000;

    /** How long queries stay on the leader after a failure has moved them there. */
    private static final long LEADER_FALLBACK_NS = 2_000_000_000;

    private static final long STREAM_READ_INDEX_INTERVAL_NS = 250_000_000;

    /** A position read that takes this much longer than the fastest one moves the next queries to another replica. */
    private static final long MAX_EXTRA_READ_NS = 50_000_000;

    /** This much of a frame counts as progress. The attempt's timeout doubles, so the required rate halves with each attempt. */
    private static final int MIN_PROGRESS_BYTES = 16 << 10;

    private final Clock clock;
    private final ClusterSessions sessions;
    private final long timeoutNs;
    private final Set<PendingQuery> unanswered = new LinkedHashSet<>();

    /** Position reads in the order sent, which is the order of their positions unless the replica changed. */
    private final ArrayDeque<Attempt> orderedAttempts = new ArrayDeque<>();

    private int sessionIndex;
    private int avoidedLeaderId;
    private long lastFailureNs;
    private long lastStreamReadIndexNs;
    private boolean hasStreamProbeSucceeded = true;
    private long lastReadPosition;
    private long fastestReadNs = Long.MAX_VALUE;

    /** Whether the watermark is known to cover everything that was acknowledged before the first position read. */
    private boolean hasReadIndex;

    private boolean hasAnswer;

    private static final class PendingQuery {
        final Query query;
        final Watermark minimum;
        final CompletableFuture<Versioned<byte[]>> future = new CompletableFuture<>();
        long lastProgressNs;
        long attemptTimeoutNs = FIRST_ATTEMPT_TIMEOUT_NS;

        /** Whether an answer was discarded, because an earlier read had a higher position. */
        boolean wasOutdated;

        @Nullable
        Attempt attempt;

        @Nullable
        Failure lastFailure;

        PendingQuery(Query query, Watermark minimum, long nowNs) {
            this.query = query;
            this.minimum = minimum;
            this.lastProgressNs = nowNs;
        }
    }

    private static final class Attempt {
        final PendingQuery pending;
        final ReplicaSession session;
        final long sentNs;
        final ByteWriter answer = new ByteWriter(0);
        long answerPosition = -1;
        long observedFrameCount = -1;
        int observedByteCount;
        boolean isLinkSlow;

        Attempt(PendingQuery pending, ReplicaSession session, long sentNs) {
            this.pending = pending;
            this.session = session;
            this.sentNs = sentNs;
        }

        /** Returns whether a frame that spans several calls has grown. The answer is that frame, or waits behind it. */
        boolean pollPartialProgress() {
            RequestConnection connection = session.openConnection();
            boolean isSameFrame = connection.getReceivedFrameCount() == observedFrameCount;
            boolean hasProgress =
                    isSameFrame && connection.getPartialByteCount() - observedByteCount >= MIN_PROGRESS_BYTES;
            if (hasProgress || !isSameFrame) {
                observedFrameCount = connection.getReceivedFrameCount();
                observedByteCount = connection.getPartialByteCount();
            }
            return hasProgress;
        }

        boolean isAwaitingAnswer() {
            return pending.attempt == this && answerPosition < 0;
        }
    }

    QuerySender(Platform platform, ClusterSessions sessions, ClientSettings settings) {
        this.clock = platform.getClock();
        this.sessions = sessions;
        this.lastStreamReadIndexNs = clock.getMonotonicNs();
        this.timeoutNs = settings.timeout().toNanos();
        this.sessionIndex = platform.getRandom().nextInt(sessions.getSessions().size());
    }

    CompletableFuture<Versioned<byte[]>> startQuery(Query query, Watermark minimum) {
        PendingQuery pending = new PendingQuery(query, minimum, clock.getMonotonicNs());
        unanswered.add(pending);
        avoidLeader();
        sendQuery(pending);
        return pending.future;
    }

    /** A replica answers a malformed frame by closing the connection, which the other calls share. */
    static void validateQuery(Query query) {
        ByteWriter frame = new ByteWriter();
        try {
            new Frame(1, new Request.Read(new ReadBarrier(Watermark.NONE, false), query)).encode(frame);
            if (frame.getLength() > Request.Submit.MAX_COMMAND_BYTES) {
                throw new MalformedDataException(
                        "it has " + frame.getLength() + " bytes; the limit is " + Request.Submit.MAX_COMMAND_BYTES);
            }
            Frame.decode(frame.getArray(), 0, frame.getLength());
        } catch (RuntimeException e) {
            throw new RequestFailedException(ErrorCode.MALFORMED_REQUEST, "invalid query: " + e.getMessage());
        }
    }

    void onSessionsChanged() {
        avoidLeader();
        for (PendingQuery pending : unanswered) {
            if (pending.attempt == null) {
                sendQuery(pending);
            }
        }
    }

    void checkTimeouts(long nowNs) {
        if (unanswered.isEmpty()) {
            return;
        }
        Failure refusal = sessions.findPermanentFailure();
        for (PendingQuery pending : List.copyOf(unanswered)) {
            Attempt attempt = pending.attempt;
            if (attempt != null && attempt.isAwaitingAnswer() && attempt.pollPartialProgress()) {
                pending.lastProgressNs = nowNs;
                attempt.isLinkSlow = nowNs - attempt.sentNs >= pending.attemptTimeoutNs;
            }
            long idleNs = nowNs - pending.lastProgressNs;
            if (refusal != null) {
                failQuery(pending, refusal);
            } else if (attempt != null && !attempt.isAwaitingAnswer() && !pending.wasOutdated) {
                pending.lastProgressNs = nowNs;
            } else if (idleNs >= timeoutNs) {
                failQuery(pending, describeTimeout(pending));
            } else if (attempt != null
                    && attempt.isAwaitingAnswer()
                    && Math.min(idleNs, nowNs - attempt.sentNs) >= pending.attemptTimeoutNs) {
                // Doubling lets a query that is slow on every replica finish.
                pending.attemptTimeoutNs *= 2;
                attempt.session.recordQueryTimeout();
                leaveSession(attempt.session);
                // A replica completes an abandoned scan, so a second request to it would only double its work.
                if (!isScan(pending.query) || selectSession() != attempt.session) {
                    pending.attempt = null;
                }
            }
        }
        completeOrderedAttempts();
        onSessionsChanged();
    }

    /** Leaves the leader, whose threads carry the fills, unless another replica has just failed. */
    private void avoidLeader() {
        int leaderId = sessions.getLeaderId();
        if (leaderId != avoidedLeaderId || clock.getMonotonicNs() - lastFailureNs >= LEADER_FALLBACK_NS) {
            avoidedLeaderId = leaderId;
            List<ReplicaSession> candidates = sessions.getSessions();
            if (candidates.get(sessionIndex % candidates.size()).getReplicaId() == leaderId) {
                sessionIndex++;
            }
        }
    }

    private void sendQuery(PendingQuery pending) {
        ReplicaSession session = selectSession();
        if (session == null) {
            pending.attempt = null;
            return;
        }
        Attempt attempt = new Attempt(pending, session, clock.getMonotonicNs());
        pending.attempt = attempt;
        if (isPositionRead(pending.query)) {
            orderedAttempts.add(attempt);
        }
        RequestConnection connection = session.openConnection();
        Watermark seen = sessions.getHistory().getWatermark();
        if (pending.minimum.term() == 0 && pending.minimum.position() <= seen.position()) {
            sendRead(attempt, connection, seen);
        } else if (seen.equals(Watermark.NONE)) {
            sendRead(attempt, connection, pending.minimum);
        } else {
            // A read presents one watermark, and the caller's does not imply the client's.
            sessions.getHistory()
                    .verifyConnection(
                            connection,
                            () -> sendRead(attempt, connection, pending.minimum),
                            failure -> onResponse(attempt, failure));
        }
    }

    private void sendRead(Attempt attempt, RequestConnection connection, Watermark minimum) {
        Query query = attempt.pending.query;
        // Without a read index, an outdated read would overtake the earlier reads that wait for one, and be outdated
        // again.
        ReadBarrier barrier = new ReadBarrier(
                minimum, !hasAnswer || attempt.pending.wasOutdated || claimReadIndex(query, connection));
        connection.send(new Request.Read(barrier, query), response -> onResponse(attempt, response));
    }

    /**
     * A change stream needs a read index only to detect that its replica is isolated or behind. It probes for one on the side,
     * because a distant replica takes a round trip, and waits for one only if the last probe has not succeeded.
     */
    private boolean claimReadIndex(Query query, RequestConnection connection) {
        if (!(query instanceof Query.Changes)) {
            return !hasReadIndex || !(query instanceof Query.Positions);
        }
        long nowNs = clock.getMonotonicNs();
        if (nowNs - lastStreamReadIndexNs < STREAM_READ_INDEX_INTERVAL_NS) {
            return false;
        }
        lastStreamReadIndexNs = nowNs;
        boolean mustWait = !hasStreamProbeSucceeded;
        hasStreamProbeSucceeded = false;
        connection.send(
                new Request.Read(new ReadBarrier(Watermark.NONE, true), new Query.Empty()),
                response -> hasStreamProbeSucceeded = response instanceof Response.Answer);
        return mustWait;
    }

    /** Prefers a replica that knows a leader, because another may be partitioned, and then one that is not slow. */
    private @Nullable ReplicaSession selectSession() {
        List<ReplicaSession> candidates = sessions.getSessions();
        ReplicaSession fallback = null;
        for (int step = 0; step < candidates.size(); step++) {
            ReplicaSession session = candidates.get((sessionIndex + step) % candidates.size());
            if (session.isServing() && session.knowsLeader() && !session.isSlow() && !session.isSilent()) {
                return session;
            }
            if (session.isServing() && (fallback == null || (session.knowsLeader() && !fallback.knowsLeader()))) {
                fallback = session;
            }
        }
        return fallback;
    }

    private void onResponse(Attempt attempt, Response response) {
        if (!attempt.isAwaitingAnswer()) {
            return;
        }
        if (response instanceof Response.Answer answer) {
            appendFragment(attempt, answer);
        } else if (response instanceof Failure failure && failure.code().isRetryable()) {
            attempt.pending.lastFailure = failure;
            abandonAttempt(attempt);
        } else if (response instanceof Failure failure) {
            failQuery(attempt.pending, failure);
        }
        completeOrderedAttempts();
    }

    private void appendFragment(Attempt attempt, Response.Answer answer) {
        attempt.answer.writeRaw(answer.fragment(), 0, answer.fragment().length);
        if (!answer.isLast()) {
            attempt.pending.lastProgressNs = clock.getMonotonicNs();
            return;
        }
        attempt.answerPosition = answer.watermark().position();
        sessions.getHistory().advanceWatermark(answer.watermark());
        hasReadIndex |= isPositionRead(attempt.pending.query);
        hasAnswer = true;
        if (attempt.isLinkSlow) {
            // The slow link may be that of this replica alone.
            leaveSession(attempt.session);
        }
        if (attempt.pending.query instanceof Query.Positions) {
            recordReadLatency(attempt);
        } else if (!isPositionRead(attempt.pending.query)) {
            completeQuery(attempt);
        }
    }

    /** A follower cannot measure its own link to the clients, so it does not report that as slow. */
    private void recordReadLatency(Attempt attempt) {
        long latencyNs = clock.getMonotonicNs() - attempt.sentNs;
        fastestReadNs = Math.min(fastestReadNs, latencyNs);
        if (latencyNs - fastestReadNs > MAX_EXTRA_READ_NS) {
            leaveSession(attempt.session);
        }
    }

    private void completeOrderedAttempts() {
        while (!orderedAttempts.isEmpty() && !orderedAttempts.element().isAwaitingAnswer()) {
            Attempt attempt = orderedAttempts.remove();
            if (attempt.pending.attempt != attempt) {
                continue;
            }
            if (attempt.answerPosition < lastReadPosition) {
                attempt.pending.wasOutdated = true;
                sendQuery(attempt.pending);
            } else {
                lastReadPosition = attempt.answerPosition;
                completeQuery(attempt);
            }
        }
    }

    private void completeQuery(Attempt attempt) {
        unanswered.remove(attempt.pending);
        attempt.pending.future.complete(new Versioned<>(attempt.answerPosition, attempt.answer.toByteArray()));
    }

    private void abandonAttempt(Attempt attempt) {
        attempt.pending.attempt = null;
        leaveSession(attempt.session);
    }

    private void leaveSession(ReplicaSession session) {
        sessionIndex = sessions.getSessions().indexOf(session) + 1;
        lastFailureNs = clock.getMonotonicNs();
        lastStreamReadIndexNs = lastFailureNs - STREAM_READ_INDEX_INTERVAL_NS;
        hasStreamProbeSucceeded = false;
    }

    private void failQuery(PendingQuery pending, Failure failure) {
        pending.attempt = null;
        unanswered.remove(pending);
        pending.future.completeExceptionally(new RequestFailedException(failure.code(), failure.message()));
    }

    private Failure describeTimeout(PendingQuery pending) {
        String cause = pending.lastFailure != null ? pending.lastFailure.message() : sessions.describeFailures();
        return new Failure(
                ErrorCode.UNAVAILABLE,
                "no replica answered within " + timeoutNs / 1_000_000 + " ms" + (cause.isEmpty() ? "" : ": " + cause));
    }

    private static boolean isScan(Query query) {
        return query instanceof Query.Changes || query instanceof Query.History || query instanceof Query.PositionAt;
    }

    private static boolean isPositionRead(Query query) {
        return query instanceof Query.Positions || query instanceof Query.Rows;
    }
}
