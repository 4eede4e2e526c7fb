package io.ruthven.server.session;

import io.ruthven.client.transport.LivenessProbe;
import io.ruthven.client.transport.RequestConnection;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.Response.Failure;
import io.ruthven.protocol.wire.Response.LeaderNotice;
import io.ruthven.protocol.wire.SubmitHeader;
import io.ruthven.server.security.Principal;
import io.ruthven.server.security.Role;
import io.ruthven.server.security.SourceSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Forwards the commands of one client session to the leader, over a session of its own that names the principal. */
final class Forwarder {
    private final SessionLoop owner;
    private final Principal principal;
    private @Nullable RequestConnection leaderSession;
    private long leaderTerm;

    /** The route of the current attempt, or null for this replica. It stays after it has failed, so order is kept. */
    private @Nullable RequestConnection attemptRoute;

    private long attempt = -1;
    private long observedFrameCount;

    Forwarder(SessionLoop owner, Principal principal) {
        this.owner = owner;
        this.principal = principal;
    }

    /** Returns the connection for {@link #forwardRequest}, or null if this replica must answer {@code request}. */
    @Nullable
    RequestConnection selectRoute(SubmitHeader request) {
        if (request.getAttempt() > attempt) {
            attempt = request.getAttempt();
            attemptRoute = connectToLeader(request.getTerm());
        }
        return attemptRoute;
    }

    /** Does the same for a request other than a submission. */
    @Nullable
    RequestConnection selectRoute(Request request) {
        return request instanceof Request.TransferLeadership || request instanceof Request.ChangeMembership
                ? connectToLeader(owner.getNotice().term())
                : null;
    }

    /** Whatever closed the route concerns this replica, so the client may retry through another. */
    static void forwardRequest(RequestConnection route, Request request, Consumer<Response> responder) {
        route.send(
                request,
                response -> responder.accept(
                        route.isClosed() && response instanceof Failure failure
                                ? new Failure(
                                        ErrorCode.UNAVAILABLE,
                                        "the outcome is unknown; forwarding to " + failure.message())
                                : response));
    }

    /** Returns whether the current attempt is forwarded, and the leader has sent nothing since the previous call. */
    boolean pollSilence() {
        long previousCount = observedFrameCount;
        observedFrameCount = attemptRoute == null ? 0 : attemptRoute.getReceivedFrameCount();
        return attemptRoute != null && observedFrameCount == previousCount;
    }

    /** Fails the forwarded submissions once their leader is in doubt. */
    void onNotice(LeaderNotice notice) {
        if (notice.term() != leaderTerm || notice.leaderId() == 0) {
            close("it no longer leads term " + leaderTerm);
        }
    }

    void close(String reason) {
        if (leaderSession != null) {
            leaderSession.close(reason);
        }
    }

    private @Nullable RequestConnection connectToLeader(long term) {
        LeaderNotice notice = owner.getNotice();
        boolean isFollower = notice.leaderId() != 0 && notice.leaderId() != owner.sequencer.getReplicaId();
        if (!isFollower || !notice.isServing() || !notice.tracksClients() || notice.term() != term) {
            return null;
        }
        onNotice(notice);
        if (leaderSession == null || leaderSession.isClosed()) {
            leaderTerm = term;
            leaderSession = owner.sequencer.connectSession(owner.loop, notice.leaderId());
            leaderSession.send(
                    new Request.ForwardSession(
                            principal.name(),
                            principal.role().name(),
                            principal.sources().toString()),
                    response -> {});
            LivenessProbe.watchConnection(owner.loop, leaderSession);
        }
        return leaderSession;
    }

    static Principal decodePrincipal(Request.ForwardSession request) {
        try {
            SourceSet sources = request.sources().isEmpty() ? SourceSet.EMPTY : SourceSet.parse(request.sources());
            return new Principal(request.principal(), Role.valueOf(request.role()), sources);
        } catch (IllegalArgumentException e) {
            throw new MalformedDataException("invalid forwarded principal: " + e.getMessage());
        }
    }
}
