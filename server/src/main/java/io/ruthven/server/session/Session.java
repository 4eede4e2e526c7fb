package io.ruthven.server.session;

import io.ruthven.client.transport.RequestConnection;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.command.CommandType;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Frame;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Responder;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.Response.Answer;
import io.ruthven.protocol.wire.Response.Failure;
import io.ruthven.protocol.wire.SubmitHeader;
import io.ruthven.runtime.Connection;
import io.ruthven.runtime.ConnectionHandler;
import io.ruthven.server.security.Principal;
import io.ruthven.server.security.Role;
import io.ruthven.server.sequencer.Sequencer;
import io.ruthven.server.sequencer.admission.SubmissionPipeline;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * One client connection. It stops reading while its unanswered requests and unsent responses exceed a window, so a
 * client that sends too fast or reads too slowly is held back by TCP and affects no other client.
 */
final class Session implements ConnectionHandler {
    private static final int WINDOW_BYTES = 1 << 20;

    /**
     * The window for submissions while those of the whole loop exceed {@link #LOOP_SUBMISSION_BYTES}. An overload then
     * queues in the clients. In the replica, its commands would lengthen each collection and lose their preparation.
     */
    private static final int CONTENDED_SUBMISSION_BYTES = 64 << 10;

    private static final int LOOP_SUBMISSION_BYTES = 3 << 19;
    private static final int MAX_UNSENT_BYTES = 4 << 20;
    private static final int FRAGMENT_BYTES = 1 << 20;
    private static final int MAX_REQUEST_BYTES = Request.Submit.MAX_COMMAND_BYTES + 1024;

    /** What a request counts against the window, beyond its own length. */
    private static final int SMALL_REQUEST_COST = 256;

    private static final int ACCOUNT_READ_COST = 4 << 10;
    private static final int LARGE_REQUEST_COST = 32 << 10;

    private final SessionLoop owner;
    private final Sequencer sequencer;
    private final Connection connection;

    private final OutputBudget.Output output;

    private final int protocolVersion;

    private final Queue<Runnable> fragmentRequests = new ArrayDeque<>();
    private final IdleTimeout idleTimeout;
    private final ByteReader frameReader = new ByteReader(new byte[0]);
    private final SubmitHeader submitHeader = new SubmitHeader();
    private Principal principal;
    private SubmissionPipeline submissions;

    /** Null for a session that is itself forwarded, and for a client that does not expect forwarding. */
    private @Nullable Forwarder forwarder;

    private boolean isHeartbeatDue;
    private boolean hasPartialFrame;

    /** When the incomplete frame began to arrive, or was last answered by a heartbeat. */
    private long partialFrameNs;

    private int outstandingCost;
    private int submissionCost;
    private boolean isReading = true;

    Session(SessionLoop owner, Connection connection, Principal principal, int protocolVersion) {
        this.owner = owner;
        this.sequencer = owner.sequencer;
        this.connection = connection;
        this.output = new OutputBudget.Output(connection, this::close);
        this.principal = principal;
        this.protocolVersion = protocolVersion;
        submissions = createPipeline(principal);
        forwarder = protocolVersion > 1 ? new Forwarder(owner, principal) : null;
        connection.setFrameLimit(MAX_REQUEST_BYTES);
        idleTimeout = new IdleTimeout(owner.loop, connection, () -> outstandingCost > 0, this::close);
    }

    @Override
    public void onFrame(byte[] buffer, int offset, int length) {
        idleTimeout.recordActivity();
        hasPartialFrame = false;
        long requestId = Frame.NOTICE_ID;
        try {
            int frameType = frameReader.wrap(buffer, offset, length).readUnsignedByte();
            if (Frame.isSubmit(frameType)) {
                requestId = frameReader.readVarLong();
                handleSubmission(
                        requestId, submitHeader.readFields(frameType, frameReader), length + SMALL_REQUEST_COST);
            } else {
                Frame frame = Frame.decode(buffer, offset, length);
                requestId = frame.requestId();
                if (!(frame.message() instanceof Request request)) {
                    throw new MalformedDataException("expected a request, found a response");
                }
                handleRequest(requestId, request, length + estimateCost(request));
            }
            updateReadInterest();
        } catch (MalformedDataException e) {
            // Later frames could overtake this one, so the connection cannot continue.
            sendResponse(requestId, new Failure(ErrorCode.MALFORMED_REQUEST, "malformed frame: " + e.getMessage()));
            close();
        }
    }

    /** On a slow link the client's probes wait behind this frame, so only a heartbeat shows it that the frame arrives. */
    @Override
    public void onPartialFrame() {
        idleTimeout.recordActivity();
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
    public void onDrained() {
        owner.outputBudget.recordOutput(output);
        idleTimeout.recordActivity();
        if (!fragmentRequests.isEmpty()) {
            fragmentRequests.remove().run();
        }
        updateReadInterest();
    }

    @Override
    public void onClosed(String reason) {
        owner.outputBudget.recordOutput(output);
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

    /** Lets a client whose submissions have waited for a whole interval tell a slow commit from a lost link. */
    void sendHeartbeatIfDue() {
        if (isHeartbeatDue && (forwarder == null || !forwarder.pollSilence())) {
            sendResponse(Frame.NOTICE_ID, owner.getNotice());
        }
        isHeartbeatDue = submissionCost > 0 && connection.getUnsentBytes() < MAX_UNSENT_BYTES;
    }

    private SubmissionPipeline createPipeline(Principal principal) {
        return new SubmissionPipeline(
                owner.codec,
                principal.name(),
                AccessRules.createPermissions(principal),
                protocolVersion,
                this::completeSubmission);
    }

    private void close() {
        connection.close();
        onClosed("closed by the replica");
    }

    /** The commands are the rest of {@link #frameReader}. */
    private void handleSubmission(long requestId, SubmitHeader request, int cost) {
        RequestConnection route = forwarder == null ? null : forwarder.selectRoute(request);
        if (route == null) {
            submissions.addSubmission(requestId, request, frameReader, cost);
        } else {
            Forwarder.forwardRequest(
                    route,
                    request.readRequest(frameReader),
                    response -> completeSubmission(encodeResponse(requestId, response), cost));
        }
        addSubmissionCost(cost);
    }

    private void completeSubmission(ByteWriter response, int cost) {
        addSubmissionCost(-cost);
        sendFrame(response);
        updateReadInterest();
    }

    private void handleRequest(long requestId, Request request, int cost) {
        outstandingCost += cost;
        RequestConnection route = forwarder == null ? null : forwarder.selectRoute(request);
        if (route != null) {
            Forwarder.forwardRequest(route, request, response -> completeRequest(requestId, cost, response));
        } else if (request instanceof Request.Ping) {
            completeRequest(requestId, cost, new Response.Done());
        } else if (request instanceof Request.ForwardSession forward) {
            completeRequest(requestId, cost, acceptForwardedSession(forward));
        } else if (AccessRules.allowsRequest(principal, request)) {
            routeRequest(
                    request,
                    (response, onCopied) -> owner.loop.execute(() -> onResponse(requestId, cost, response, onCopied)));
        } else {
            completeRequest(
                    requestId,
                    cost,
                    new Failure(
                            ErrorCode.FORBIDDEN,
                            "principal " + principal.name() + " has role " + principal.role()
                                    + ", which does not allow this request"));
        }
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

    private void routeRequest(Request request, Responder responder) {
        if (request instanceof Request.Read read && read.query() instanceof Query.Sources) {
            Responder filtered =
                    (response, onCopied) -> responder.respond(AccessRules.filterSources(principal, response), onCopied);
            owner.toSequencer.execute(() -> sequencer.answerRead(read, filtered));
        } else if (request instanceof Request.Read read) {
            owner.toSequencer.execute(() -> sequencer.answerRead(read, responder));
        } else if (request instanceof Request.GetCutPart part) {
            sequencer.getCutService().getPart(part, responder);
        } else if (request instanceof Request.GetCutManifest manifest) {
            sequencer.getCutService().getManifest(manifest, responder);
        } else if (request instanceof Request.SubscribeToLog subscribe) {
            sequencer.getLogFeed().addSubscription(subscribe.afterIndex(), owner.loop, responder);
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

    private static int estimateCost(Request request) {
        if (request instanceof Request.Read read && read.query() instanceof Query.Positions positions) {
            return positions.instrumentId() == 0 ? ACCOUNT_READ_COST : SMALL_REQUEST_COST;
        }
        return LARGE_REQUEST_COST;
    }

    private void onResponse(long requestId, int cost, Response response, Runnable onCopied) {
        boolean isRefused = (response instanceof Answer || response instanceof Response.Data)
                && !owner.outputBudget.allowsOutput(output);
        if (!isRefused && isContinued(response)) {
            sendResponse(requestId, response);
            fragmentRequests.add(onCopied);
            updateReadInterest();
            return;
        }
        completeRequest(requestId, cost, isRefused ? OutputBudget.REFUSAL : response);
        if (!isContinued(response)) {
            onCopied.run();
        }
    }

    private static boolean isContinued(Response response) {
        return response instanceof Answer answer && !answer.isLast();
    }

    private void completeRequest(long requestId, int cost, Response response) {
        outstandingCost -= cost;
        if (response instanceof Answer answer && answer.fragment().length > FRAGMENT_BYTES) {
            sendFragments(requestId, answer);
        } else {
            sendResponse(requestId, response);
        }
        updateReadInterest();
    }

    /** Queues all frames of a long answer at once, so that the {@link OutputBudget} counts its bytes. */
    private void sendFragments(long requestId, Answer answer) {
        byte[] bytes = answer.fragment();
        for (int start = 0; start < bytes.length; start += FRAGMENT_BYTES) {
            int end = Math.min(start + FRAGMENT_BYTES, bytes.length);
            sendResponse(
                    requestId,
                    new Answer(answer.watermark(), end == bytes.length, Arrays.copyOfRange(bytes, start, end)));
        }
    }

    void sendResponse(long requestId, Response response) {
        sendFrame(encodeResponse(requestId, response));
    }

    private ByteWriter encodeResponse(long requestId, Response response) {
        return owner.encodeFrame(new Frame(requestId, response).downgradeTo(protocolVersion));
    }

    private void sendFrame(ByteWriter frame) {
        isHeartbeatDue = false;
        connection.send(frame.getArray(), 0, frame.getLength());
        owner.outputBudget.recordOutput(output);
    }

    private void updateReadInterest() {
        boolean isContended =
                submissionCost >= CONTENDED_SUBMISSION_BYTES && owner.submissionCost >= LOOP_SUBMISSION_BYTES;
        boolean isOutputFull = connection.getUnsentBytes() >= MAX_UNSENT_BYTES;
        boolean shouldRead = !isContended && !isOutputFull && outstandingCost < WINDOW_BYTES;
        if (shouldRead != isReading) {
            isReading = shouldRead;
            connection.setReadEnabled(shouldRead);
        }
    }
}
