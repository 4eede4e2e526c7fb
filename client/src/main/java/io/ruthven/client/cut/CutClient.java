package io.ruthven.client.cut;

import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.EpochMicros;
import io.ruthven.protocol.command.AdvanceLogTime;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.CreatePastCut;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.PartPool;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.runtime.Clock;
import io.ruthven.runtime.EventLoop;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Creates and downloads cuts. A future yields a complete, verified {@link Cut} or fails with {@link
 * RequestFailedException}, which is a {@link CutFailedException} once the position is known. It completes on an event
 * loop, so dependent stages must not block. Thread-safe.
 *
 * <p>{@link RuthvenClient#getCutClient} returns the usual instance. Close each cut after use, so that its buffers are
 * reused. An instance closes with its {@link RuthvenClient}, whose download threads it shares.
 */
public final class CutClient implements AutoCloseable {
    private static final long TICK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);

    /** Every replica renders a new cut anyway, so asking another one is cheap. */
    private static final long NEW_CUT_ROUND_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(60);

    /** Each replica that is asked for an old cut spends seconds on rebuilding it. */
    private static final long OLD_CUT_ROUND_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);

    private static final int PROCESSOR_COUNT = Runtime.getRuntime().availableProcessors();
    private static final int DEFAULT_STREAM_COUNT = Math.max(1, Math.min(3, PROCESSOR_COUNT / 2));

    private final RuthvenClient client;
    private final Clock clock;
    private final List<CutDownload.Replica> replicas = new ArrayList<>();
    private final List<BulkStream> streams = new ArrayList<>();
    private final List<CutDownload> downloads = new CopyOnWriteArrayList<>();
    private final PartPool pool = new PartPool(PartPool.DEFAULT_MAX_FREE_BYTES);
    private final Runnable closeListener = this::close;
    private volatile Consumer<DownloadProgress> progressListener = progress -> {};
    private volatile boolean isClosed;

    /** Opens up to three connections to each replica. From eight processors on, each has its own thread. */
    public CutClient(RuthvenClient client) {
        this(client, DEFAULT_STREAM_COUNT, PROCESSOR_COUNT < 8 ? DEFAULT_STREAM_COUNT : 3 * DEFAULT_STREAM_COUNT);
    }

    /** Uses {@code streamsPerReplica} threads, each of which receives and hashes one stream of every replica. */
    public CutClient(RuthvenClient client, int streamsPerReplica) {
        this(client, streamsPerReplica, streamsPerReplica);
    }

    private CutClient(RuthvenClient client, int streamsPerReplica, int threadCount) {
        this.client = client;
        clock = client.getPlatform().getClock();
        for (int replicaId : client.getSettings().selectReplicaIds(client.getConfig())) {
            int firstIndex = streams.size() % threadCount;
            List<EventLoop> loops = client.getBulkConnector().getLoops(firstIndex + streamsPerReplica);
            replicas.add(new CutDownload.Replica(
                    replicaId, startStreams(replicaId, loops.subList(firstIndex, loops.size()))));
        }
        streams.forEach(BulkStream::connect);
        client.getBulkConnector().addCloseListener(closeListener);
    }

    /**
     * Sets the listener of the downloads that start from now on. It receives each one's position at the start, changes every
     * 10 ms, and the full count before the future completes. It runs on an event loop and must not block.
     */
    public void setProgressListener(Consumer<DownloadProgress> listener) {
        progressListener = listener;
    }

    /** Returns whether this instance or its {@link RuthvenClient} has been closed. */
    public boolean isClosed() {
        return isClosed;
    }

    /**
     * Places a cut in the log and downloads it from the followers.
     *
     * @param requestId a retry with the same ID returns the same cut
     * @param marksVersion empty for the live version, which has the latest as-of time, if there is any
     */
    public CompletableFuture<Cut> createCut(String requestId, String marksVersion) {
        return requestCut(requestId, new CreateCut(requestId, marksVersion));
    }

    /** Retains the state at an earlier {@code position} as a cut, with the marks that were live there, and downloads it. */
    public CompletableFuture<Cut> createCutAt(String requestId, long position) {
        return requestCut(requestId, new CreatePastCut(requestId, position));
    }

    /** Does the same for the highest position whose log time is not after {@code time}, which must have passed. */
    public CompletableFuture<Cut> createCutAt(String requestId, Instant time) {
        Query query = new Query.PositionAt(EpochMicros.fromInstant(time));
        return submitCommand(requestId, new AdvanceLogTime())
                .thenCompose(result -> client.query(query))
                .thenCompose(answer -> createCutAt(requestId, new ByteReader(answer.value()).readVarLong()));
    }

    /** Places a cut in the log without downloading it, and returns its position. */
    public CompletableFuture<Long> placeCut(String requestId, String marksVersion) {
        return submitCommand(requestId, new CreateCut(requestId, marksVersion)).thenApply(Result::position);
    }

    /** Internal: downloads a new cut, except for those of {@code knownParts} that its manifest lists. */
    public CompletableFuture<Cut> completeCut(long position, KnownParts knownParts) {
        return startDownload(position, countFastFollowers(), NEW_CUT_ROUND_TIMEOUT_NS, knownParts);
    }

    /** Internal: returns the pool to which this client's cuts return their parts when they close. */
    public PartPool getPartPool() {
        return pool;
    }

    private CompletableFuture<Cut> requestCut(String requestId, Command command) {
        // A cut that is shared with a concurrent request is a duplicate, but newer than all that this client has seen.
        long seenPosition = client.getHighestPosition();
        long maxOldPosition = command instanceof CreateCut && seenPosition > 0 ? seenPosition : Long.MAX_VALUE;
        return submitCommand(requestId, command)
                .thenCompose(result -> result.status() == Status.APPLIED || result.position() > maxOldPosition
                        ? completeCut(result.position(), KnownParts.NONE)
                        : getCut(result.position()));
    }

    private CompletableFuture<Result> submitCommand(String requestId, Command command) {
        RuthvenClient sender = command instanceof CreatePastCut ? client.getPastCutClient() : client;
        return sender.submit(command).thenApply(result -> {
            if (!result.isSuccess()) {
                throw createRefusal(requestId, result);
            }
            return result;
        });
    }

    /** Downloads the retained cut at {@code position}. */
    public CompletableFuture<Cut> getCut(long position) {
        return startDownload(position, 1, OLD_CUT_ROUND_TIMEOUT_NS, KnownParts.NONE);
    }

    /** Fails the downloads in progress and closes the connections. Cuts already delivered stay valid. */
    @Override
    public void close() {
        isClosed = true;
        client.getBulkConnector().removeCloseListener(closeListener);
        failDownloads();
        streams.forEach(BulkStream::close);
    }

    private List<BulkStream> startStreams(int replicaId, List<EventLoop> loops) {
        List<BulkStream> started = loops.stream()
                .map(loop -> new BulkStream(loop, client.getBulkConnector(), replicaId))
                .toList();
        streams.addAll(started);
        return started;
    }

    private CompletableFuture<Cut> startDownload(
            long position, int replicaCount, long roundTimeoutNs, KnownParts knownParts) {
        CutDownload download = new CutDownload(
                position,
                orderReplicas(position),
                pool,
                client.getSettings().timeout().toNanos());
        download.setProgressListener(progressListener);
        download.setKnownParts(knownParts);
        downloads.add(download);
        if (isClosed) {
            failDownloads();
        }
        // Replicas render cuts in order, so this one waits for the earlier ones without being stalled.
        download.start(clock.getMonotonicNs(), replicaCount, roundTimeoutNs * downloads.size());
        var unused = knownParts.parts().exceptionally(failure -> List.of()).thenAccept(download::onKnownParts);
        client.getLoop().execute(() -> checkTimeouts(download));
        return download.getResult();
    }

    private int countFastFollowers() {
        return (int) Math.max(
                1,
                replicas.stream()
                                .filter(replica -> !client.isSlow(replica.id()))
                                .count()
                        - 1);
    }

    /** The leader, whose link carries the fills, precedes only slow replicas. All clients ask the same follower for one old cut. */
    private List<CutDownload.Replica> orderReplicas(long position) {
        int leaderId = client.getLeaderId();
        List<CutDownload.Replica> ordered = new ArrayList<>(replicas);
        Collections.rotate(ordered, (int) position);
        ordered.sort(Comparator.comparing((CutDownload.Replica replica) -> client.isSlow(replica.id()))
                .thenComparing(replica -> replica.id() == leaderId));
        return ordered;
    }

    private void checkTimeouts(CutDownload download) {
        if (download.getResult().isDone()) {
            downloads.remove(download);
        } else {
            download.onTick(clock.getMonotonicNs());
            client.getLoop().schedule(TICK_INTERVAL_NS, () -> checkTimeouts(download));
        }
    }

    private void failDownloads() {
        for (CutDownload download : downloads) {
            download.fail(ErrorCode.UNAVAILABLE, "the client is closed");
        }
    }

    private RequestFailedException createRefusal(String requestId, Result result) {
        String message = "cut request " + requestId + " is " + result.status().getLabel() + " ("
                + result.reason().getLabel() + "): " + result.reason().getDescription();
        if (result.reason() == Reason.HISTORY_CONFLICT) {
            return new RequestFailedException(ErrorCode.HISTORY_CONFLICT, message);
        }
        if (result.status() != Status.UNKNOWN) {
            return new RequestFailedException(ErrorCode.FAILED_PRECONDITION, message);
        }
        String connectionFailures = client.describeConnectionFailures();
        return new RequestFailedException(
                ErrorCode.UNAVAILABLE, connectionFailures.isEmpty() ? message : message + "; " + connectionFailures);
    }
}
