package io.ruthven.server.session;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Frame;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Responder;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.Response.Answer;
import io.ruthven.protocol.wire.Response.Failure;
import io.ruthven.runtime.Connection;
import io.ruthven.runtime.ConnectionHandler;
import io.ruthven.server.security.Principal;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;

/**
 * One client connection. It stops reading while its unanswered requests and unsent responses exceed a window, so a
 * client that sends too fast or reads too slowly is held back by TCP and affects no other client.
 */
public abstract class RequestSession implements ConnectionHandler {
    private static final int WINDOW_BYTES = 1 << 20;
    static final int MAX_UNSENT_BYTES = 4 << 20;
    private static final int FRAGMENT_BYTES = 1 << 20;
    private static final int MAX_REQUEST_BYTES = Request.Submit.MAX_COMMAND_BYTES + 1024;

    /** What a request counts against the window, beyond its own length. */
    static final int SMALL_REQUEST_COST = 256;

    private static final int ACCOUNT_READ_COST = 4 << 10;
    private static final int LARGE_REQUEST_COST = 32 << 10;

    final Connection connection;

    /** The request of the frame that is being handled, once its ID has been decoded. */
    long currentRequestId;

    int outstandingCost;

    private final RequestLoop owner;
    private final OutputBudget.Output output;
    final int protocolVersion;
    private final Queue<Runnable> fragmentRequests = new ArrayDeque<>();
    private final IdleTimeout idleTimeout;
    private boolean isReading = true;

    @SuppressWarnings("this-escape") // The callbacks run in later tasks of the same loop.
    protected RequestSession(RequestLoop owner, Connection connection, int protocolVersion) {
        this.owner = owner;
        this.connection = connection;
        this.output = new OutputBudget.Output(connection, this::close);
        this.protocolVersion = protocolVersion;
        connection.setFrameLimit(MAX_REQUEST_BYTES);
        idleTimeout = new IdleTimeout(owner.loop, connection, () -> outstandingCost > 0, this::close);
    }

    @Override
    public final void onFrame(byte[] buffer, int offset, int length) {
        idleTimeout.recordActivity();
        currentRequestId = Frame.NOTICE_ID;
        try {
            handleFrame(buffer, offset, length);
            updateReadInterest();
        } catch (MalformedDataException e) {
            // Later frames could overtake this one, so the connection cannot continue.
            sendResponse(
                    currentRequestId, new Failure(ErrorCode.MALFORMED_REQUEST, "malformed frame: " + e.getMessage()));
            close();
        }
    }

    @Override
    public void onPartialFrame() {
        idleTimeout.recordActivity();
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
    }

    protected abstract Principal getPrincipal();

    /** Returns true if it answers {@code request}, which the role alone does not allow, for only the principal's accounts. */
    protected boolean tryAnswerLimited(Request request, Responder responder) {
        return false;
    }

    /** Answers a request that the principal's role allows. Any thread may call {@code responder}. */
    protected abstract void routeRequest(Request request, Responder responder);

    void handleFrame(byte[] buffer, int offset, int length) {
        Frame frame = Frame.decode(buffer, offset, length);
        currentRequestId = frame.requestId();
        if (!(frame.message() instanceof Request request)) {
            throw new MalformedDataException("expected a request, found a response");
        }
        int cost = length + estimateCost(request);
        outstandingCost += cost;
        handleRequest(currentRequestId, request, cost);
    }

    void handleRequest(long requestId, Request request, int cost) {
        Principal principal = getPrincipal();
        Responder responder =
                (response, onCopied) -> owner.loop.execute(() -> onResponse(requestId, cost, response, onCopied));
        if (request instanceof Request.Ping) {
            completeRequest(requestId, cost, new Response.Done());
        } else if (AccessRules.allowsRequest(principal, request)) {
            routeRequest(request, responder);
        } else if (!tryAnswerLimited(request, responder)) {
            completeRequest(
                    requestId,
                    cost,
                    new Failure(
                            ErrorCode.FORBIDDEN,
                            "principal " + principal.name() + " has role " + principal.role()
                                    + ", which does not allow this request"));
        }
    }

    /** Returns whether to stop reading although the window has room. */
    boolean isContended() {
        return false;
    }

    private void close() {
        connection.close();
        onClosed("closed by the replica");
    }

    private static int estimateCost(Request request) {
        if (request instanceof Request.Read read && read.query() instanceof Query.Positions positions) {
            return positions.instrumentId() == 0 ? ACCOUNT_READ_COST : SMALL_REQUEST_COST;
        }
        return request instanceof Request.Read read && read.query() instanceof Query.SliceDigests
                ? ACCOUNT_READ_COST
                : LARGE_REQUEST_COST;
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

    void completeRequest(long requestId, int cost, Response response) {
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

    ByteWriter encodeResponse(long requestId, Response response) {
        return owner.encodeFrame(new Frame(requestId, response).downgradeTo(protocolVersion));
    }

    void sendFrame(ByteWriter frame) {
        connection.send(frame.getArray(), 0, frame.getLength());
        owner.outputBudget.recordOutput(output);
    }

    void updateReadInterest() {
        boolean isOutputFull = connection.getUnsentBytes() >= MAX_UNSENT_BYTES;
        boolean shouldRead = !isContended() && !isOutputFull && outstandingCost < WINDOW_BYTES;
        if (shouldRead != isReading) {
            isReading = shouldRead;
            connection.setReadEnabled(shouldRead);
        }
    }
}
