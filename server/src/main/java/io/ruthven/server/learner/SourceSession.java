package io.ruthven.server.learner;

import io.ruthven.client.transport.RequestConnection;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.handshake.Purpose;
import io.ruthven.protocol.wire.ClusterDirectory;
import io.ruthven.protocol.wire.ClusterHealth;
import io.ruthven.protocol.wire.ReplicaStatus;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Response;
import io.ruthven.runtime.Clock;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A session with an actual or possible source. It closes unless the source keeps answering requests for a read index,
 * which a source that is isolated, behind or fed in a cycle cannot do, however responsive it is.
 */
final class SourceSession implements RequestConnection.Observer {
    private static final long RESPONSE_TIMEOUT_NS = 2_000_000_000;

    enum FeedFault {
        SLOW,
        SILENT
    }

    private final int sourceId;
    private final int learnerId;
    private final Clock clock;
    private final RequestConnection connection;
    private final Queue<Long> deadlinesNs = new ArrayDeque<>();
    private Response.LeaderNotice notice = new Response.LeaderNotice(0, 0, false);
    private List<Integer> pathIds = List.of();
    private @Nullable ClusterHealth health;
    private @Nullable ClusterDirectory directory;
    private String failureText = "";
    private long roundTripNs;
    private @Nullable FeedFault feedFault;

    SourceSession(LearnerEnvironment environment, int sourceId, @Nullable UUID clusterId) {
        this.sourceId = sourceId;
        learnerId = environment.replicaId();
        clock = environment.platform().getClock();
        connection = new RequestConnection(
                environment.dialer(), environment.loop(), sourceId, Purpose.SESSION, clusterId, this);
    }

    int getSourceId() {
        return sourceId;
    }

    Response.LeaderNotice getNotice() {
        return notice;
    }

    /** Returns the path of the last {@link ReadIndex}, which is empty before the first. */
    List<Integer> getPathIds() {
        return pathIds;
    }

    /** Requires a read index. */
    UUID getClusterId() {
        return Objects.requireNonNull(connection.getClusterId());
    }

    @Nullable
    ClusterHealth getHealth() {
        return health;
    }

    @Nullable
    ClusterDirectory getDirectory() {
        return directory;
    }

    String getFailureText() {
        return failureText;
    }

    boolean hasPendingRequest() {
        return !deadlinesNs.isEmpty();
    }

    /** Returns the duration of the last request for a read index, or the age of an unanswered one if that is greater. */
    long measureRoundTripNs() {
        return Math.max(roundTripNs, hasPendingRequest() ? measureAgeNs(deadlinesNs.element()) : 0);
    }

    boolean isClosed() {
        return connection.isClosed();
    }

    void requestHealth() {
        connection.send(new Request.GetStatus(), response -> {
            if (response instanceof ReplicaStatus status) {
                health = status.health();
            }
        });
    }

    /** The session is closed when {@code onFailure} runs. */
    void requestReadIndex(Consumer<ReadIndex> onResult, Runnable onFailure) {
        long deadlineNs = clock.getMonotonicNs() + RESPONSE_TIMEOUT_NS;
        deadlinesNs.add(deadlineNs);
        connection.send(new Request.GetReadIndex(), response -> {
            deadlinesNs.remove(deadlineNs);
            roundTripNs = measureAgeNs(deadlineNs);
            ReadIndex readIndex = acceptResponse(response);
            if (readIndex == null) {
                onFailure.run();
            } else {
                onResult.accept(readIndex);
            }
        });
    }

    void checkTimeout(long nowNs) {
        if (hasPendingRequest() && nowNs - deadlinesNs.element() >= 0) {
            close("no read index within " + RESPONSE_TIMEOUT_NS / 1_000_000 + " ms");
        }
    }

    /** Records a fault that a probe of this source would not reveal. A slow feed continues until another is found. */
    void reportFeedFault(FeedFault fault) {
        feedFault = fault;
        if (fault == FeedFault.SILENT) {
            close("its feed is silent");
        }
    }

    @Nullable
    FeedFault pollFeedFault() {
        FeedFault fault = feedFault;
        feedFault = null;
        return fault;
    }

    void close(String reason) {
        connection.close(reason);
    }

    @Override
    public void onNotice(Response.LeaderNotice received) {
        notice = received;
    }

    @Override
    public void onDirectory(ClusterDirectory received) {
        directory = received;
    }

    @Override
    public void onClosed(Response.Failure failure) {
        failureText = failure.message();
    }

    private @Nullable ReadIndex acceptResponse(Response response) {
        if (!(response instanceof Response.Data data) || connection.getClusterId() == null) {
            close(response instanceof Response.Failure failure ? failure.message() : "its handshake named no cluster");
            return null;
        }
        ReadIndex readIndex = ReadIndex.decode(new ByteReader(data.array(), data.offset(), data.length()));
        if (readIndex.pathIds().contains(learnerId)) {
            close("it is fed by this learner");
            return null;
        }
        pathIds = readIndex.pathIds();
        return readIndex;
    }

    private long measureAgeNs(long deadlineNs) {
        return Math.max(0, clock.getMonotonicNs() - deadlineNs + RESPONSE_TIMEOUT_NS);
    }
}
