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
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.cut.PartPool;
import io.ruthven.protocol.slice.SliceRange;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.runtime.Clock;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Creates and downloads cuts. A future yields a complete, verified {@link Cut} or fails with {@link
 * RequestFailedException}, which is a {@link CutFailedException} once the position is known. It completes on an event
 * loop, so dependent stages must not block. Thread-safe.
 *
 * <p>{@link RuthvenClient#getCutClient} returns the usual instance. Close each cut after use, so that its buffers are
 * reused. An instance closes with its {@link RuthvenClient}, whose download threads it shares.
 */
public final class CutClient implements AutoCloseable {
    private static final int PROCESSOR_COUNT = Runtime.getRuntime().availableProcessors();
    public static final int RENDER_THREAD_COUNT = Math.min(8, PROCESSOR_COUNT);
    private static final int DEFAULT_STREAM_COUNT = Math.max(1, Math.min(3, PROCESSOR_COUNT / 2));

    /** A replica of release 0.3.0 takes a newer command type for malformed. */
    private static final Set<Reason> FORMAT_REFUSALS =
            Set.of(Reason.UNSUPPORTED_VERSION, Reason.VERSION_NOT_ACTIVE, Reason.MALFORMED, Reason.CONTENTS_DIFFER);

    private record Placement(Result result, boolean usedFallback) {}

    private final RuthvenClient client;
    private final Clock clock;
    private final ServerStreams streams;
    private final DownloadScheduler scheduler;
    private final PartPool pool = new PartPool(PartPool.DEFAULT_MAX_FREE_BYTES);
    private final PieceClient pieces;
    private final Runnable closeListener = this::close;
    private @Nullable Executor renderWorkers;
    private volatile Consumer<DownloadProgress> progressListener = progress -> {};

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
        streams = new ServerStreams(client, streamsPerReplica, threadCount);
        scheduler = new DownloadScheduler(client, streams);
        pieces = new PieceClient(client, streams, scheduler, pool);
        client.getBulkConnector().addCloseListener(closeListener);
    }

    /**
     * Sets the listener of the downloads that start from now on. It receives each one's position at the start, changes every
     * 10 ms, and the full count before the future completes. It runs on an event loop and must not block.
     */
    public void setProgressListener(Consumer<DownloadProgress> listener) {
        progressListener = listener;
    }

    /** Internal: the threads on which live books render. On a book's own executor, a render would delay its feed. */
    public synchronized Executor getRenderWorkers() {
        if (renderWorkers == null) {
            renderWorkers = client.getPlatform().startLowPriorityPool("book-render", RENDER_THREAD_COUNT);
        }
        return renderWorkers;
    }

    /** Returns whether this instance or its {@link RuthvenClient} has been closed. */
    public boolean isClosed() {
        return scheduler.isClosed();
    }

    /** Returns the format of new cuts, once state machine version 4 is active. */
    public int getDefaultFormatVersion() {
        return CutRoot.FORMAT_VERSION;
    }

    /**
     * Places a cut in the log and downloads it from the followers, or from the shard servers. It has format 2, unless
     * state machine version 4 is not yet active or {@code requestId} names a cut of format 1.
     *
     * @param requestId a retry with the same ID returns the same cut
     * @param marksVersion empty for the live version, which has the latest as-of time, if there is any
     */
    public CompletableFuture<Cut> createCut(String requestId, String marksVersion) {
        return requestCut(new CreateCut(requestId, marksVersion, CutRoot.FORMAT_VERSION), null, true);
    }

    /** Does the same in format 1 or 2. A sharded cluster refuses format 1. */
    public CompletableFuture<Cut> createCut(String requestId, String marksVersion, int formatVersion) {
        return requestCut(new CreateCut(requestId, marksVersion, formatVersion), null, false);
    }

    /**
     * Places a cut of format 2 in the log, and downloads only {@code slices}. Workers that use one {@code requestId} share
     * the cut; see {@link io.ruthven.protocol.cut.SliceCoverage}.
     */
    public CompletableFuture<Cut> createCut(String requestId, String marksVersion, SliceRange slices) {
        return requestCut(new CreateCut(requestId, marksVersion, CutRoot.FORMAT_VERSION), slices, false);
    }

    /** Retains the state at an earlier {@code position} as a cut, with the marks that were live there, and downloads it. */
    public CompletableFuture<Cut> createCutAt(String requestId, long position) {
        return createCutAt(requestId, position, true);
    }

    /** Does the same. A position that has a cut keeps its format, and one before state machine version 4 has only format 1. */
    public CompletableFuture<Cut> createCutAt(String requestId, long position, boolean prefersFormat2) {
        CreatePastCut format1 = new CreatePastCut(requestId, position);
        return submitCommand(
                        requestId,
                        new CreatePastCut(requestId, position, prefersFormat2),
                        prefersFormat2 ? format1 : null)
                .thenCompose(placed -> getCut(placed.result().position()));
    }

    /** Does the same for the highest position whose log time is not after {@code time}, which must have passed. */
    public CompletableFuture<Cut> createCutAt(String requestId, Instant time) {
        return createCutAt(requestId, time, true);
    }

    public CompletableFuture<Cut> createCutAt(String requestId, Instant time, boolean prefersFormat2) {
        Query query = new Query.PositionAt(EpochMicros.fromInstant(time));
        return submitCommand(requestId, new AdvanceLogTime(), null)
                .thenCompose(result -> client.query(query))
                .thenCompose(
                        answer -> createCutAt(requestId, new ByteReader(answer.value()).readVarLong(), prefersFormat2));
    }

    /** Places a cut in the log without downloading it, and returns its position. */
    public CompletableFuture<Long> placeCut(String requestId, String marksVersion) {
        CreateCut command = new CreateCut(requestId, marksVersion, CutRoot.FORMAT_VERSION);
        return submitCommand(requestId, command, new CreateCut(requestId, marksVersion))
                .thenApply(placed -> placed.result().position());
    }

    /** Does the same in the format of {@code command}. */
    public CompletableFuture<Long> placeCut(CreateCut command) {
        return submitCommand(command.requestId(), command, null)
                .thenApply(placed -> placed.result().position());
    }

    /** Internal: returns what a live book needs of cuts in format 2. */
    public PieceClient getPieceClient() {
        return pieces;
    }

    /** Internal: downloads a new cut of format 1, except for those of {@code knownParts} that its manifest lists. */
    public CompletableFuture<Cut> completeCut(long position, KnownParts knownParts) {
        return downloadManifestCut(position, true, knownParts);
    }

    /** Internal: returns the pool to which this client's cuts return their parts when they close. */
    public PartPool getPartPool() {
        return pool;
    }

    /** {@code slices} is null for all. */
    private CompletableFuture<Cut> requestCut(CreateCut command, @Nullable SliceRange slices, boolean acceptsFormat1) {
        // A cut that is shared with a concurrent request is a duplicate, but newer than all that this client has seen.
        long seenPosition = client.getHighestPosition();
        long maxOldPosition = seenPosition > 0 ? seenPosition : Long.MAX_VALUE;
        CreateCut fallback = acceptsFormat1 ? new CreateCut(command.requestId(), command.marksVersion()) : null;
        return pieces.resolveSliceMap(slices)
                .thenCompose(map -> submitCommand(command.requestId(), command, fallback)
                        .thenCompose(placed -> {
                            long position = placed.result().position();
                            boolean isApplied = placed.result().status() == Status.APPLIED;
                            // A worker may have seen later positions by the time that it joins the cut of another.
                            boolean isNew = isApplied || position > maxOldPosition || slices != null;
                            if (placed.usedFallback() || command.formatVersion() != CutRoot.FORMAT_VERSION) {
                                return downloadManifestCut(position, isNew, KnownParts.NONE);
                            }
                            // Before version 4, a repeated request is a duplicate whichever format it states.
                            return acceptsFormat1 && !isApplied && !isNew
                                    ? downloadAnyFormat(position, null)
                                    : pieces.downloadCut(position, isNew, map, slices, progressListener)
                                            .exceptionallyCompose(
                                                    failure -> acceptsFormat1 && !isApplied && hasOtherFormat(failure)
                                                            ? downloadManifestCut(position, false, KnownParts.NONE)
                                                            : CompletableFuture.failedFuture(failure));
                        }));
    }

    /** Submits {@code fallback}, if any, when the cluster's version or an earlier request rules out {@code command}. */
    private CompletableFuture<Placement> submitCommand(String requestId, Command command, @Nullable Command fallback) {
        RuthvenClient sender = command instanceof CreatePastCut ? client.getPastCutClient() : client;
        return sender.submit(command).thenCompose(result -> {
            if (result.isSuccess()) {
                return CompletableFuture.completedFuture(new Placement(result, false));
            }
            if (fallback == null || !FORMAT_REFUSALS.contains(result.reason())) {
                throw createRefusal(requestId, result);
            }
            return submitCommand(requestId, fallback, null).thenApply(placed -> new Placement(placed.result(), true));
        });
    }

    private static boolean hasOtherFormat(Throwable failure) {
        return RequestFailedException.fromCause(failure).getCode() == ErrorCode.FAILED_PRECONDITION;
    }

    /** Downloads the retained cut at {@code position}, in the format that it has. */
    public CompletableFuture<Cut> getCut(long position) {
        return downloadAnyFormat(position, null);
    }

    /** Downloads only {@code slices} of a retained cut. A cut of format 1, or from before a migration, has one slice. */
    public CompletableFuture<Cut> getCut(long position, SliceRange slices) {
        return downloadAnyFormat(position, slices);
    }

    /** Drops the accounts of {@code slices}, which this client keeps so that the next cut need not download them. */
    public void forgetSlices(SliceRange slices) {
        pieces.forgetSlices(slices);
    }

    /** Fails the downloads in progress and closes the connections. Cuts already delivered stay valid. */
    @Override
    public void close() {
        client.getBulkConnector().removeCloseListener(closeListener);
        scheduler.close();
        streams.close();
    }

    private CompletableFuture<Cut> downloadManifestCut(long position, boolean isNew, KnownParts knownParts) {
        CutDownload download =
                new CutDownload(position, scheduler.orderReplicas(position), pool, scheduler.getTimeoutNs());
        download.setProgressListener(progressListener);
        download.setKnownParts(knownParts);
        long roundTimeoutNs = scheduler.computeRoundTimeoutNs(isNew);
        int replicaCount = isNew ? scheduler.countFastFollowers() : 1;
        scheduler.startDownload(download, () -> download.start(clock.getMonotonicNs(), replicaCount, roundTimeoutNs));
        var unused = knownParts.parts().exceptionally(failure -> List.of()).thenAccept(download::onKnownParts);
        return download.getResult();
    }

    /** Tries the default format first. A replica refuses the format that the position does not have. */
    private CompletableFuture<Cut> downloadAnyFormat(long position, @Nullable SliceRange slices) {
        return pieces.resolveSliceMap(slices).thenCompose(map -> {
            Supplier<CompletableFuture<Cut>> format1 = () -> {
                PieceClient.requireSlices(position, 1, slices);
                return downloadManifestCut(position, false, KnownParts.NONE);
            };
            Supplier<CompletableFuture<Cut>> format2 =
                    () -> pieces.downloadCut(position, false, map, slices, progressListener);
            return (map.isSharded() ? format2 : format1)
                    .get()
                    .exceptionallyCompose(failure -> hasOtherFormat(failure)
                            ? (map.isSharded() ? format1 : format2).get()
                            : CompletableFuture.failedFuture(failure));
        });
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
