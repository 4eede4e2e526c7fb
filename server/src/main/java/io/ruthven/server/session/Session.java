package io.ruthven.server.session;

import io.ruthven.client.transport.RequestConnection;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.CommandType;
import io.ruthven.protocol.handshake.HandshakeMessage;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Frame;
import io.ruthven.protocol.wire.IntakeStatus;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Responder;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.Response.Failure;
import io.ruthven.protocol.wire.SubmitHeader;
import io.ruthven.runtime.Connection;
import io.ruthven.server.security.AccountCondition;
import io.ruthven.server.security.Principal;
import io.ruthven.server.security.Role;
import io.ruthven.server.sequencer.Sequencer;
import io.ruthven.server.sequencer.admission.SubmissionPipeline;
import io.ruthven.server.sequencer.query.LimitedReads;
import org.jspecify.annotations.Nullable;

/** One client connection of a replica, which also accepts submissions and sends leader notices. */
final class Session extends RequestSession {
    /**
     * The window for submissions while those of the whole loop exceed {@link #LOOP_SUBMISSION_BYTES}. An overload then
     * queues in the clients. In the replica, its commands would lengthen each collection and lose their preparation.
     */
    private static final int CONTENDED_SUBMISSION_BYTES = 64 << 10;

    private static final int LOOP_SUBMISSION_BYTES = 3 << 19;
    private final SessionLoop owner;
    private final Sequencer sequencer;
    private final ByteReader frameReader = new ByteReader(new byte[0]);
    private final SubmitHeader submitHeader = new SubmitHeader();
    private final boolean isPaced;
    private Principal principal;
    private SubmissionPipeline submissions;

    /** Null for a session that is itself forwarded, and for a client that does not expect forwarding. */
    private @Nullable Forwarder forwarder;

    /** Whether a heartbeat interval has begun with a submission unanswered since the last frame to the client, and when. */
    private boolean isSilent;

    private long silenceStartNs;

    private long submitterPeriod = SubmitterCount.NO_PERIOD;
    private int announcedPacingMicros;
    private boolean hasPartialFrame;

    /** When the incomplete frame began to arrive, or was last answered by a heartbeat. */
    private long partialFrameNs;

    private int submissionCost;

    Session(SessionLoop owner, Connection connection, Principal principal, int protocolVersion) {
        super(owner, connection, protocolVersion);
        this.owner = owner;
        this.sequencer = owner.sequencer;
        this.principal = principal;
        isPaced = protocolVersion >= HandshakeMessage.PACING_VERSION
                && !principal.role().isReplica()
                && principal.role() != Role.SHARD;
        submissions = createPipeline(principal);
        forwarder = protocolVersion > 1 ? new Forwarder(owner, principal) : null;
    }

    @Override
    void handleFrame(byte[] buffer, int offset, int length) {
        hasPartialFrame = false;
        int frameType = frameReader.wrap(buffer, offset, length).readUnsignedByte();
        if (Frame.isSubmit(frameType)) {
            currentRequestId = frameReader.readVarLong();
            handleSubmission(
                    currentRequestId, submitHeader.readFields(frameType, frameReader), length + SMALL_REQUEST_COST);
        } else {
            super.handleFrame(buffer, offset, length);
        }
    }

    /** On a slow link the client's probes wait behind this frame, so only a heartbeat shows it that the frame arrives. */
    @Override
    public void onPartialFrame() {
        super.onPartialFrame();
        long nowNs = owner.clock.getMonotonicNs();
        if (!hasPartialFrame) {
            hasPartialFrame = true;
            partialFrameNs = nowNs;
        } else if (nowNs - partialFrameNs >= SessionLoop.HEARTBEAT_INTERVAL_NS
                && owner.receivesNotices(this)
                && connection.getUnsentBytes() == 0) {
            partialFrameNs = nowNs;
            sendResponse(Frame.NOTICE_ID, owner.getNotice());
        }
    }

    @Override
    public void onClosed(String reason) {
        super.onClosed(reason);
        owner.removeSession(this);
        if (forwarder != null) {
            forwarder.close(reason);
        }
    }

    void onNotice(Response.LeaderNotice notice) {
        sendResponse(Frame.NOTICE_ID, notice);
        if (forwarder != null && submissionCost > 0) {
            forwarder.onNotice(notice);
        }
    }

    /**
     * Lets a client whose submissions have waited for a whole interval tell a slow commit from a lost link. A paced client
     * waits longer, because heartbeats for a thousand sessions would cost as much as their results.
     */
    void sendHeartbeatIfDue(long nowNs) {
        boolean isDue = isSilent && nowNs - silenceStartNs >= 2 * 1000L * announcedPacingMicros;
        if (isDue && (forwarder == null || !forwarder.pollSilence())) {
            announcePacing();
            sendResponse(Frame.NOTICE_ID, owner.getNotice());
        }
        silenceStartNs = isSilent ? silenceStartNs : nowNs;
        isSilent = submissionCost > 0 && connection.getUnsentBytes() < MAX_UNSENT_BYTES;
    }

    /** Accompanies another frame, so it costs no packet of its own. */
    private void announcePacing() {
        int intervalMicros = isPaced ? owner.submitters.getMaxIntervalMicros() : 0;
        if (intervalMicros != announcedPacingMicros) {
            announcedPacingMicros = intervalMicros;
            sendResponse(Frame.NOTICE_ID, new Response.PacingNotice(intervalMicros));
        }
    }

    private SubmissionPipeline createPipeline(Principal principal) {
        return new SubmissionPipeline(
                owner.codec,
                principal.name(),
                AccessRules.createPermissions(principal),
                protocolVersion,
                this::completeSubmission);
    }

    /** The commands are the rest of {@link #frameReader}. */
    private void handleSubmission(long requestId, SubmitHeader request, int cost) {
        submitterPeriod = owner.submitters.recordSubmission(submitterPeriod, owner.clock.getMonotonicNs());
        owner.codec.setContended(owner.submitters.getMaxIntervalMicros() > 0);
        if (owner.codec.isOverloaded()) {
            owner.submitters.recordOverload();
        }
        RequestConnection route = forwarder == null ? null : forwarder.selectRoute(request);
        if (route == null) {
            submissions.addSubmission(requestId, request, frameReader, cost);
        } else {
            Forwarder.forwardRequest(
                    route, request.readRequest(frameReader), response -> relayResponse(requestId, response, cost));
        }
        addSubmissionCost(cost);
    }

    private void relayResponse(long requestId, Response response, int cost) {
        if (!(response instanceof Response.PartialResults)) {
            completeSubmission(encodeResponse(requestId, response), cost);
        } else if (protocolVersion >= Response.PartialResults.MIN_PROTOCOL_VERSION) {
            sendResponse(requestId, response);
        }
    }

    private void completeSubmission(ByteWriter response, int cost) {
        addSubmissionCost(-cost);
        sendFrame(response);
        announcePacing();
        updateReadInterest();
    }

    @Override
    void handleRequest(long requestId, Request request, int cost) {
        RequestConnection route = forwarder == null ? null : forwarder.selectRoute(request);
        if (route != null) {
            Forwarder.forwardRequest(route, request, response -> completeRequest(requestId, cost, response));
        } else if (request instanceof Request.ForwardSession forward) {
            completeRequest(requestId, cost, acceptForwardedSession(forward));
        } else {
            super.handleRequest(requestId, request, cost);
        }
    }

    @Override
    protected Principal getPrincipal() {
        return principal;
    }

    private Response acceptForwardedSession(Request.ForwardSession request) {
        if (!principal.role().isReplica()) {
            return new Failure(ErrorCode.FORBIDDEN, "only a replica may forward a session");
        }
        Principal client = Forwarder.decodePrincipal(request);
        if (principal.role() == Role.REPLICA) {
            principal = client;
            submissions = createPipeline(client);
        } else if (AccessRules.allowsCategory(client.role(), CommandType.Category.CUT)) {
            // A learner obtains only cuts, whichever principal it names.
            submissions = createPipeline(new Principal(client.name(), Role.READER));
            submissions.markAsFromLearner();
        }
        forwarder = null;
        return new Response.Done();
    }

    private void addSubmissionCost(int cost) {
        outstandingCost += cost;
        submissionCost += cost;
        owner.submissionCost += cost;
        owner.scheduleHeartbeats();
    }

    @Override
    protected boolean tryAnswerLimited(Request request, Responder responder) {
        if (principal.role() != Role.ACCOUNT_READER
                || !(request instanceof Request.Read read)
                || !LimitedReads.canLimit(read.query())) {
            return false;
        }
        AccountCondition accounts = principal.accounts();
        owner.toSequencer.execute(() -> sequencer.answerRead(read, accounts, responder));
        return true;
    }

    @Override
    protected void routeRequest(Request request, Responder responder) {
        if (sequencer.getCutService().tryAnswer(request, responder)) {
            return;
        }
        if (request instanceof Request.Read read && read.query() instanceof Query.Sources) {
            Responder filtered =
                    (response, onCopied) -> responder.respond(AccessRules.filterSources(principal, response), onCopied);
            owner.toSequencer.execute(() -> sequencer.answerRead(read, null, filtered));
        } else if (request instanceof Request.Read read) {
            owner.toSequencer.execute(() -> sequencer.answerRead(read, null, responder));
        } else if (request instanceof Request.SubscribeToLog subscribe) {
            sequencer.getLogFeed().addSubscription(subscribe.afterIndex(), owner.loop, responder);
        } else if (request instanceof Request.SubscribeToFeed subscribe) {
            sequencer.getSliceFeed().addSubscription(subscribe, owner.loop, responder);
        } else if (request instanceof Request.GetIntakeStatus && protocolVersion > 2) {
            Responder extended = (response, onCopied) -> responder.respond(
                    response instanceof IntakeStatus status
                            ? status.withGatewaySources(owner.gatewaySources.get())
                            : response,
                    onCopied);
            owner.toSequencer.execute(() -> sequencer.answerControlRequest(request, extended));
        } else if (request instanceof Request.GetReadIndex) {
            owner.toSequencer.execute(() -> sequencer.getLogFeed().answerReadIndex(responder));
        } else if (request instanceof Request.ListFiles list) {
            sequencer.getStore().listFiles(list, responder);
        } else if (request instanceof Request.FetchFile fetch) {
            sequencer.getStore().fetchFile(fetch, responder);
        } else {
            Responder audited = ControlAudit.wrapResponder(principal, request, responder);
            owner.toSequencer.execute(() -> sequencer.answerControlRequest(request, audited));
        }
    }

    @Override
    void sendFrame(ByteWriter frame) {
        isSilent = false;
        super.sendFrame(frame);
    }

    @Override
    boolean isContended() {
        return submissionCost >= CONTENDED_SUBMISSION_BYTES && owner.submissionCost >= LOOP_SUBMISSION_BYTES;
    }
}
