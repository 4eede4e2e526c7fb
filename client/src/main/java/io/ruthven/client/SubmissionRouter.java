package io.ruthven.client;

import io.ruthven.client.transport.RequestConnection;
import io.ruthven.runtime.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the replica that receives commands: the leader, or a follower while this client cannot reach the leader.
 *
 * <p>A leader sends heartbeats while commands wait. Its silence may still be a pause, which another route would not
 * shorten. So the client changes route only if the silence lasts after a follower has shown that the leader responds.
 */
final class SubmissionRouter {
    private static final long MIN_SILENCE_TIMEOUT_NS = 45_000_000;
    private static final long MAX_SILENCE_TIMEOUT_NS = 2_000_000_000;
    private static final long TIMEOUT_RESET_NS = 10_000_000_000L;

    /** A session thread sends no heartbeat while it parses a backlog, which is slow until that code is compiled. */
    private static final long PARSE_ALLOWANCE_NS_PER_COMMAND = 25_000;

    /** A replica that paces its clients adds two of those intervals to that of its heartbeats, and may skip one heartbeat. */
    private static final int PACING_INTERVALS_PER_SILENCE = 4;

    /** The handshake and the first commands of a new process take far longer than a round trip. */
    private static final long STARTUP_TIMEOUT_NS = 500_000_000;

    /** The path of one attempt. */
    record Route(ReplicaSession session, RequestConnection connection, long term) {}

    /** One period without a frame from the current route. */
    private static final class Silence {
        final @Nullable Route route;
        final long receiveMark;
        final long startNs;

        @Nullable
        Route alternative;

        long timeoutNs;
        long switchNs;

        Silence(@Nullable Route route, long startNs) {
            this.route = route;
            this.receiveMark = getReceiveMark(route);
            this.startNs = startNs;
        }

        boolean continuesOn(@Nullable Route current) {
            return Objects.equals(route, current) && receiveMark == getReceiveMark(current);
        }

        private static long getReceiveMark(@Nullable Route route) {
            return route == null ? 0 : route.connection.getReceiveMark();
        }
    }

    /** A route through a follower, which is used for as long as {@code leaderSilence} continues. */
    private record Fallback(Route route, Silence leaderSilence) {}

    private final ClusterSessions sessions;
    private final Clock clock;

    /** The replicas that have failed to forward a submission, the most recent last. */
    private final List<ReplicaSession> failedForwarders = new ArrayList<>();

    private @Nullable Fallback fallback;
    private @Nullable Silence silence;
    private long silenceTimeoutNs = MIN_SILENCE_TIMEOUT_NS;
    private long lastSwitchNs;
    private boolean hasFoundRoute;
    private boolean hasReceivedResults;

    SubmissionRouter(ClusterSessions sessions, Clock clock) {
        this.sessions = sessions;
        this.clock = clock;
    }

    @Nullable
    Route findRoute() {
        Route direct = findDirectRoute();
        if (fallback != null && !isRequired(fallback, direct)) {
            fallback = null;
        }
        Route route = fallback == null ? direct : fallback.route;
        hasFoundRoute |= route != null;
        return route;
    }

    /** Returns the leader if it is known to serve, or else 0. */
    int findServingLeaderId() {
        Route route = findRoute();
        if (route == null || !route.session.isServing()) {
            return 0;
        }
        return route.session.isLeader() || route.session.canForward() ? route.session.getLeaderId() : 0;
    }

    /** Prefers the other replicas to {@code session}, which may answer promptly although it cannot reach the leader. */
    void onForwardingFailed(ReplicaSession session) {
        failedForwarders.remove(session);
        failedForwarders.add(session);
        fallback = null;
    }

    void onResultsReceived() {
        hasReceivedResults = true;
    }

    void checkTimeouts(long nowNs, int awaitedCommandCount) {
        Route route = findRoute();
        if (nowNs - lastSwitchNs >= TIMEOUT_RESET_NS) {
            silenceTimeoutNs = MIN_SILENCE_TIMEOUT_NS;
        }
        if (route != null && awaitedCommandCount == 0) {
            silence = null;
        } else if (silence == null || !silence.continuesOn(route)) {
            silence = new Silence(route, nowNs);
            boolean isStarting = route == null ? !hasFoundRoute : !hasReceivedResults;
            long allowanceNs = route == null
                    ? 0
                    : Math.min(awaitedCommandCount * PARSE_ALLOWANCE_NS_PER_COMMAND, STARTUP_TIMEOUT_NS)
                            + PACING_INTERVALS_PER_SILENCE * route.connection.getMaxPacingIntervalNs();
            silence.timeoutNs = Math.max(silenceTimeoutNs + allowanceNs, isStarting ? STARTUP_TIMEOUT_NS : 0);
        } else if (silence.alternative == null) {
            if (nowNs - silence.startNs >= silence.timeoutNs) {
                probeFollowers(silence, nowNs);
            }
        } else if (nowNs - silence.switchNs >= 0) {
            fallback = new Fallback(silence.alternative, new Silence(findDirectRoute(), nowNs));
            silence = null;
            // On a slow link, one large frame is a silence on every route. Doubling lets it arrive.
            silenceTimeoutNs = Math.min(2 * silenceTimeoutNs, MAX_SILENCE_TIMEOUT_NS);
            lastSwitchNs = nowNs;
            sessions.notifyChanged();
        }
    }

    /** Returns the time until {@link #checkTimeouts} would probe or change route; not positive if neither is pending. */
    long getRemainingNs(long nowNs) {
        if (silence == null) {
            return 0;
        }
        return (silence.alternative == null ? silence.startNs + silence.timeoutNs : silence.switchNs) - nowNs;
    }

    private void probeFollowers(Silence current, long sentNs) {
        for (ReplicaSession session : sessions.getSessions()) {
            if (current.route == null || current.route.session != session) {
                session.confirmLeader(() -> {
                    if (current.alternative == null) {
                        long nowNs = clock.getMonotonicNs();
                        current.alternative = createRoute(session);
                        current.switchNs = nowNs + Math.max(MIN_SILENCE_TIMEOUT_NS, nowNs - sentNs);
                    } else if (isPreferred(session, current.alternative.session)) {
                        current.alternative = createRoute(session);
                    }
                });
            }
        }
    }

    private static boolean isRequired(Fallback fallback, @Nullable Route direct) {
        Route route = fallback.route;
        return !route.connection.isClosed()
                && route.session.canForward()
                && route.session.getTerm() == route.term
                && (direct == null || direct.term < route.term || fallback.leaderSilence.continuesOn(direct));
    }

    private @Nullable Route findDirectRoute() {
        ReplicaSession target = sessions.findSubmissionTarget();
        if (target == null) {
            return null;
        }
        for (ReplicaSession session : sessions.getSessions()) {
            if (!target.isLeader()
                    && isPreferred(session, target)
                    && session.canForward()
                    && session.getTerm() == target.getTerm()) {
                target = session;
            }
        }
        return createRoute(target);
    }

    private boolean isPreferred(ReplicaSession session, ReplicaSession other) {
        return failedForwarders.indexOf(session) < failedForwarders.indexOf(other);
    }

    private static Route createRoute(ReplicaSession session) {
        return new Route(session, session.openConnection(), session.getTerm());
    }
}
