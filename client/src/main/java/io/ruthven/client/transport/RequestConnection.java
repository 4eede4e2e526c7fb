package io.ruthven.client.transport;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.handshake.HandshakeMessage.Refusal;
import io.ruthven.protocol.handshake.HandshakeMessage.Welcome;
import io.ruthven.protocol.handshake.Purpose;
import io.ruthven.protocol.wire.ClusterDirectory;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Frame;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.Response.Failure;
import io.ruthven.protocol.wire.SubmitHeader;
import io.ruthven.runtime.Connection;
import io.ruthven.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Pipelined requests on one connection, which may be used from its construction on. When it closes, for any reason,
 * each unanswered request receives a {@link Failure}. Only the thread of its event loop may use it.
 */
public final class RequestConnection {
    /** Receives the events that belong to no request. */
    public interface Observer {
        default void onWelcome(Welcome welcome) {}

        default void onNotice(Response.LeaderNotice notice) {}

        default void onDirectory(ClusterDirectory directory) {}

        /** Runs before the unanswered requests fail. */
        default void onClosed(Failure failure) {}
    }

    /** Receives the results of a submission without allocation. Any other response goes to {@link #accept}. */
    public interface ResultsConsumer extends Consumer<Response> {
        /** {@code fields} has the watermark and the results, and is valid during the call. */
        void acceptResults(ByteReader fields);
    }

    private static final byte[] NO_BYTES = {};

    private final EventLoop loop;
    private final int replicaId;
    private final Observer observer;
    private final Dialer.Attempt attempt;
    private final ByteWriter writer = new ByteWriter();
    private final ByteReader reader = new ByteReader(NO_BYTES);
    private final PendingRequests<Consumer<Response>> pendingRequests = new PendingRequests<>();
    private final List<Frame> framesBeforeWelcome = new ArrayList<>();
    private long lastRequestId;
    private long receivedFrameCount;
    private volatile @Nullable Connection connection;
    private int protocolVersion;
    private long maxPacingIntervalNs;
    private @Nullable UUID clusterId;
    private @Nullable Failure closeCause;

    public RequestConnection(Dialer dialer, EventLoop loop, int replicaId, Purpose purpose, @Nullable UUID clusterId) {
        this(dialer, loop, replicaId, purpose, clusterId, new Observer() {});
    }

    public RequestConnection(
            Dialer dialer,
            EventLoop loop,
            int replicaId,
            Purpose purpose,
            @Nullable UUID clusterId,
            Observer observer) {
        this.loop = loop;
        this.replicaId = replicaId;
        this.observer = observer;
        this.attempt = dialer.connect(loop, replicaId, purpose, clusterId, new Handler());
    }

    /** Sends {@code request}. {@code consumer} runs later: once, or once for each fragment of an answer. */
    public void send(Request request, Consumer<Response> consumer) {

        Failure failure = closeCause;
        if (failure != null) {
            loop.execute(() -> consumer.accept(failure));
            return;
        }
        pendingRequests.addRequest(++lastRequestId, consumer);
        Frame frame = new Frame(lastRequestId, request);
        if (connection != null) {
            sendFrame(connection, frame);
        } else {
            framesBeforeWelcome.add(frame);
        }
    }

    /** Does {@link #send} for a submission that has a sequence. */
    public void sendSubmission(SubmitHeader header, ByteWriter commands, ResultsConsumer consumer) {
        Connection current = connection;
        if (current == null || closeCause != null || protocolVersion == 1) {
            send(header.readRequest(new ByteReader(commands.getArray(), 0, commands.getLength())), consumer);
            return;
        }
        pendingRequests.addRequest(++lastRequestId, consumer);
        Frame.beginSubmit(writer, lastRequestId, header);
        writer.writeRaw(commands.getArray(), 0, commands.getLength());
        current.send(writer.getArray(), 0, writer.getLength());
    }

    /**
     * Sends a request that has one response, whose bytes stay valid. The future fails with {@link
     * RequestFailedException}, which is retryable after a timeout.
     */
    public <T extends Response> CompletableFuture<T> call(Request request, Class<T> responseType, long timeoutNs) {
        CompletableFuture<T> future = new CompletableFuture<>();
        send(request, response -> {
            if (response instanceof Failure failure) {
                future.completeExceptionally(new RequestFailedException(failure.code(), failure.message()));
            } else if (responseType.isInstance(response)) {
                future.complete(responseType.cast(detachResponse(response)));
            } else if (!(response instanceof Response.PartialResults)) {
                future.completeExceptionally(new MalformedDataException("expected " + responseType.getSimpleName()
                        + ", received " + response.getClass().getSimpleName()));
            }
        });
        long requestId = lastRequestId;
        loop.schedule(
                timeoutNs,
                () -> deliverResponse(requestId, createFailure(ErrorCode.UNAVAILABLE, "the request timed out")));
        return future;
    }

    /** Returns a response that stays valid after the buffer that it was decoded from is reused. */
    public static Response detachResponse(Response response) {
        return response instanceof Response.Data data
                ? new Response.Data(Arrays.copyOfRange(data.array(), data.offset(), data.offset() + data.length()))
                : response;
    }

    /** Returns a count that grows as long as the replica is alive and has anything to say. */
    public long getReceivedFrameCount() {
        return receivedFrameCount;
    }

    /** Returns a number that changes whenever a frame, or a part of one, arrives. */
    public long getReceiveMark() {
        return receivedFrameCount * 2 * Connection.MAX_FRAME_BYTES + getPartialByteCount();
    }

    /** Returns how many bytes of an incomplete frame have arrived. Any thread may call it. */
    public int getPartialByteCount() {
        Connection current = connection;
        return current == null ? 0 : current.getPartialByteCount();
    }

    /** Returns the value of the latest {@link Response.PacingNotice}, or 0. */
    public long getMaxPacingIntervalNs() {
        return maxPacingIntervalNs;
    }

    /** Returns the cluster that the replica named in the handshake, if any. */
    public @Nullable UUID getClusterId() {
        return clusterId;
    }

    /** Stops or resumes the delivery of responses, once the connection is authenticated. */
    public void setReadEnabled(boolean enabled) {
        Connection current = connection;
        if (current != null) {
            current.setReadEnabled(enabled);
        }
    }

    boolean hasPendingRequests() {
        return !pendingRequests.isEmpty();
    }

    public boolean isClosed() {
        return closeCause != null;
    }

    public void close(String reason) {
        close(ErrorCode.UNAVAILABLE, reason);
    }

    public void close(ErrorCode code, String reason) {
        if (closeCause != null) {
            return;
        }
        Failure failure = createFailure(code, reason);
        closeCause = failure;
        attempt.close();
        observer.onClosed(failure);
        // No lambda: its first use would take milliseconds to link, in the middle of a failover.
        for (Long requestId : pendingRequests.listRequestIds()) {
            deliverResponse(requestId, failure);
        }
    }

    private void sendFrame(Connection authenticated, Frame frame) {
        if (frame.message() instanceof Request.Read read && !read.query().isSupportedBy(protocolVersion)) {
            Failure failure = createFailure(
                    ErrorCode.MALFORMED_REQUEST,
                    "protocol version " + protocolVersion + " has no query " + read.query());
            loop.execute(() -> deliverResponse(frame.requestId(), failure));
            return;
        }
        frame.downgradeTo(protocolVersion).encode(writer);

        authenticated.send(writer.getArray(), 0, writer.getLength());
    }

    private void deliverResponse(long requestId, Response response) {
        boolean isPartial = (response instanceof Response.Answer answer && !answer.isLast())
                || response instanceof Response.PartialResults;
        Consumer<Response> consumer =
                isPartial ? pendingRequests.findRequest(requestId) : pendingRequests.removeRequest(requestId);
        if (consumer != null) {
            consumer.accept(response);
        }
    }

    private boolean tryDeliverResults(ByteReader frame) {
        if (!Frame.isResults(frame.readUnsignedByte())) {
            return false;
        }
        long requestId = frame.readVarLong();
        if (!(pendingRequests.findRequest(requestId) instanceof ResultsConsumer consumer)) {
            return false;
        }
        pendingRequests.removeRequest(requestId);
        consumer.acceptResults(frame);
        return true;
    }

    private Failure createFailure(ErrorCode code, String reason) {
        return new Failure(code, "replica " + replicaId + ": " + reason);
    }

    private final class Handler implements DialHandler {
        @Override
        public void onAuthenticated(Connection authenticated, Welcome welcome) {
            connection = authenticated;
            protocolVersion = welcome.protocolVersion();
            clusterId = welcome.clusterId();
            framesBeforeWelcome.forEach(queued -> sendFrame(authenticated, queued));
            framesBeforeWelcome.clear();
            observer.onWelcome(welcome);
        }

        @Override
        public void onFrame(byte[] buffer, int offset, int length) {
            receivedFrameCount++;
            Frame frame;
            try {
                if (tryDeliverResults(reader.wrap(buffer, offset, length))) {
                    return;
                }
                frame = Frame.decode(buffer, offset, length);
            } catch (MalformedDataException e) {
                close("malformed frame: " + e.getMessage());
                return;
            }
            if (frame.message() instanceof Response.LeaderNotice notice) {
                observer.onNotice(notice);
            } else if (frame.message() instanceof ClusterDirectory directory) {
                observer.onDirectory(directory);
            } else if (frame.message() instanceof Response.PacingNotice notice) {
                maxPacingIntervalNs = notice.maxIntervalMicros() * 1000L;
            } else if (frame.message() instanceof Response response) {
                deliverResponse(frame.requestId(), response);
            } else {
                close("expected a response, received a request");
            }
        }

        @Override
        public void onRefused(Refusal refusal) {
            ErrorCode code = switch (refusal.cause()) {
                case PROTOCOL_ERROR -> ErrorCode.MALFORMED_REQUEST;
                case UNAUTHENTICATED, FORBIDDEN -> ErrorCode.FORBIDDEN;
                case WRONG_CLUSTER -> ErrorCode.HISTORY_CONFLICT;
                case WRONG_REPLICA -> ErrorCode.UNAVAILABLE;
                case TOO_MANY_CONNECTIONS -> ErrorCode.OVERLOADED;
            };
            close(code, refusal.message());
        }

        @Override
        public void onClosed(String reason) {
            close(reason);
        }
    }
}
