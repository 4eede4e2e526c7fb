package io.ruthven.shard;

import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.RegisterShard;
import io.ruthven.protocol.command.RetractHeld;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.feed.FeedEvent;
import io.ruthven.protocol.slice.CopyState;
import io.ruthven.protocol.slice.ServedCopies;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.protocol.wire.Responder;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.Response.Failure;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.rows.slice.Slice;
import io.ruthven.runtime.EventLoop;
import io.ruthven.runtime.Platform;
import io.ruthven.server.cut.PieceSource.HeldPiece;
import io.ruthven.server.settings.ShardSettings;
import io.ruthven.shard.extension.EventTask;
import io.ruthven.shard.extension.ShardContext;
import io.ruthven.shard.extension.ShardExtension;
import io.ruthven.shard.file.SliceFiles;
import io.ruthven.storage.file.DataDirectory;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A registered shard server: its copies, files and cuts, and the requests that wait for a position. Runs on the client's loop. */
final class ShardService implements ShardContext, CopyManager.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(ShardService.class);
    private static final long WAIT_TIMEOUT_NS = 5_000_000_000L;

    private record WaitingRequest(long position, Runnable action) {}

    private final RuthvenClient client;
    private final EventLoop loop;
    private final ShardSettings settings;
    private final String name;
    private final ClusterLink link;
    private final DivergedCopies diverged = new DivergedCopies(this::onDiverged);
    private final ShardCuts cuts;
    private final SliceCopies threads;
    private final CopyManager copies;
    private final PieceRebuilder rebuilder;
    private final FileKeeper fileKeeper;
    private final PressureMonitor pressure;
    private final List<ShardExtension> extensions;
    private final Queue<WaitingRequest> waitingRequests =
            new PriorityQueue<>(Comparator.comparingLong(WaitingRequest::position));
    private final long maxCopyBytes;
    private final long startNs;
    private boolean hasReplayed;

    ShardService(
            RuthvenClient client,
            ShardSettings settings,
            ShardLimits limits,
            DataDirectory directory,
            Registration.Outcome start) {
        Platform platform = client.getPlatform();
        this.client = client;
        this.settings = settings;
        maxCopyBytes = limits.getMaxCopyBytes();
        loop = client.getLoop();
        startNs = platform.getClock().getMonotonicNs();
        name = "shard server " + start.command().shardId();
        link = new ClusterLink(client, start.command(), start.status(), this::onStatus);
        cuts = new ShardCuts(client, settings, start.command(), diverged);
        threads = new SliceCopies(
                platform, loop, settings.rowThreadCount(), start.status().map().getSliceCount(), diverged);
        SliceFiles files = new SliceFiles(client, directory, start.fileNames(), limits.store(), this::retractHeld);
        CheckpointWriter.Context writing = new CheckpointWriter.Context(
                link,
                files,
                diverged,
                platform.startLowPriorityPool("slice-encoder", settings.renderThreadCount()),
                settings.renderThreadCount(),
                limits.getMaxImageBytes());
        FeedApplier.Context feeding = new FeedApplier.Context(link, threads, cuts, () -> new CheckpointWriter(writing));
        copies = new CopyManager(
                feeding, files, new OriginLoader(link, directory, limits.store(), threads), diverged, this);
        rebuilder = new PieceRebuilder(feeding, copies, limits);
        fileKeeper = new FileKeeper(link, files, diverged, copies);
        pressure = new PressureMonitor(link, limits, files, copies::countCopyBytes);
        extensions = ShardExtensions.createExtensions(this);
        copies.start();
        pressure.checkPeriodically();
    }

    @Override
    public RuthvenClient getClient() {
        return client;
    }

    @Override
    public RegisterShard getRegistration() {
        return link.getRegistration();
    }

    @Override
    public ShardSettings getSettings() {
        return settings;
    }

    @Override
    public int getSliceCount() {
        return threads.getSliceCount();
    }

    @Override
    public Watermark getAppliedWatermark() {
        FeedApplier feed = copies.findMainFeed();
        return feed == null ? Watermark.NONE : feed.getAppliedWatermark();
    }

    @Override
    public boolean isReplaying() {
        FeedApplier feed = copies.findMainFeed();
        return feed == null || feed.isReplaying();
    }

    @Override
    public @Nullable Failure findRefusal(int slice) {
        if (!copies.isAssigned(slice)) {
            return new Failure(ErrorCode.NOT_ASSIGNED, name + " holds no copy of slice " + slice);
        }
        String divergence = diverged.findDescription(slice);
        if (divergence != null) {
            return new Failure(ErrorCode.UNAVAILABLE, name + " has stopped serving a slice: " + divergence);
        }
        return copies.findServedCopy(slice) == null
                ? new Failure(ErrorCode.UNAVAILABLE, name + " is loading slice " + slice)
                : null;
    }

    @Override
    public List<Integer> listServedSlices() {
        return copies.listRankedSlices().stream()
                .filter(slice -> findRefusal(slice) == null)
                .toList();
    }

    @Override
    public void rejectCopy(int slice, long position, String cause) {
        SliceCopies.Copy copy = copies.findServedCopy(slice);
        if (copy != null && copy.basePosition <= position) {
            diverged.addCopy(slice, position, cause);
        }
    }

    @Override
    public void readCopy(int slice, long minPosition, Responder responder, BiConsumer<Watermark, Slice> reader) {
        waitForPosition(findRefusal(slice) == null ? minPosition : 0, () -> {
            Failure refusal = findRefusal(slice);
            long appliedPosition = getAppliedWatermark().position();
            if (refusal != null) {
                responder.respond(refusal);
            } else if (appliedPosition < minPosition) {
                responder.fail(
                        ErrorCode.UNAVAILABLE, name + " is at position " + appliedPosition + ", before " + minPosition);
            } else {
                Watermark watermark =
                        Objects.requireNonNull(copies.findMainFeed()).getDispatchedWatermark();
                threads.readCopy(
                        Objects.requireNonNull(copies.findServedCopy(slice)),
                        copy -> reader.accept(watermark, copy),
                        () -> responder.fail(ErrorCode.UNAVAILABLE, name + " has stopped serving slice " + slice));
            }
        });
    }

    @Override
    public List<EventTask> startEvent(Watermark watermark, FeedEvent event) {
        return extensions.stream()
                .map(extension -> extension.startEvent(watermark, event))
                .filter(Objects::nonNull)
                .toList();
    }

    @Override
    public void onApplied() {
        extensions.forEach(ShardExtension::onApplied);
        long position = getAppliedWatermark().position();
        while (!waitingRequests.isEmpty() && waitingRequests.element().position <= position) {
            waitingRequests.remove().action.run();
        }
        cuts.reserveNextCut(threads.getPageBytes());
        pressure.reportChange();
        if (!hasReplayed && !isReplaying()) {
            hasReplayed = true;
            LOG.info(
                    "Replayed the feed to position {} in {} ms",
                    position,
                    (client.getPlatform().getClock().getMonotonicNs() - startNs) / 1_000_000);
        }
    }

    /** Returns whether a copy was discarded as wrong, and its successor is not served yet. */
    boolean isRepairing() {
        return !copies.getRepairCauses().isEmpty();
    }

    /** Returns the position that all copies have reported as held. */
    long getHeldPosition() {
        return link.getStatus().copies().stream()
                .mapToLong(CopyState::heldPosition)
                .min()
                .orElse(0);
    }

    /** Returns what the server needs before it serves new cuts of all its slices, or an empty string. */
    String describeWait() {
        FeedApplier feed = copies.findMainFeed();
        if (feed == null) {
            return "the load of its slice files";
        }
        if (isRepairing()) {
            return "the repair of " + copies.getRepairCauses().size() + " slices; "
                    + copies.getRepairCauses().iterator().next();
        }
        if (!feed.getFailureText().isEmpty()) {
            return "a source of the feed: " + feed.getFailureText();
        }
        if (feed.isReplaying()) {
            return "the replay of the feed to position " + feed.getSourcePosition();
        }
        long loadingCount = copies.listRankedSlices().stream()
                .filter(slice -> copies.findServedCopy(slice) == null)
                .count();
        return loadingCount == 0
                ? ""
                : "the load of " + loadingCount + " of its "
                        + copies.listRankedSlices().size() + " slices";
    }

    /** Returns false if no extension handles {@code request}. */
    boolean handleRequest(Request request, Responder responder) {
        if (request instanceof Request.GetServedCopies) {
            responder.respond(describeCopies());
            return true;
        }
        return extensions.stream().anyMatch(extension -> extension.handleRequest(request, responder));
    }

    void findPiece(long position, int pieceIndex, CompletableFuture<HeldPiece> result) {
        int slice = pieceIndex - CutRoot.FIRST_SLICE_PIECE;
        if (copies.isAssigned(slice)) {
            waitForPosition(
                    findRefusal(slice) == null ? position : 0, () -> answerPieceRequest(position, slice, result));
        } else {
            result.completeExceptionally(
                    new RequestFailedException(ErrorCode.NOT_ASSIGNED, name + " holds no copy of piece " + pieceIndex));
        }
    }

    /** A server without a feed fails, so that the leader counts it as silent. */
    private Response describeCopies() {
        FeedApplier feed = copies.findMainFeed();
        if (feed != null && !feed.getFailureText().isEmpty()) {
            return new Failure(ErrorCode.UNAVAILABLE, name + " has no source of the feed: " + feed.getFailureText());
        }
        Set<Integer> slices = isReplaying() ? Set.of() : new HashSet<>(listServedSlices());
        ByteWriter writer = new ByteWriter();
        new ServedCopies(slices, copies.countCopyBytes(), maxCopyBytes).encode(writer);
        return new Response.Data(writer.toByteArray());
    }

    private void onStatus() {
        copies.reconcileCopies();
        fileKeeper.reconcileFiles(pressure.isDiskFull());
        rebuilder.reconcilePastCuts();
    }

    private void onDiverged(int slice, String description) {
        loop.execute(() -> copies.repairCopy(slice, description));
    }

    private void retractHeld(int slice) {
        RegisterShard registration = getRegistration();
        link.submitCommand(
                new RetractHeld(registration.shardId(), registration.incarnation(), List.of(slice)),
                result -> link.refreshStatus());
    }

    /** Runs {@code action} once {@code position} is applied or the wait has timed out, and at once during a replay. */
    private void waitForPosition(long position, Runnable action) {
        if (position <= getAppliedWatermark().position() || isReplaying()) {
            action.run();
            return;
        }
        WaitingRequest request = new WaitingRequest(position, action);
        waitingRequests.add(request);
        loop.schedule(WAIT_TIMEOUT_NS, () -> {
            if (position > getAppliedWatermark().position() && waitingRequests.remove(request)) {
                action.run();
            }
        });
    }

    private void answerPieceRequest(long position, int slice, CompletableFuture<HeldPiece> result) {
        HeldPiece piece = cuts.getKeptCuts().findPiece(position, slice);
        if (piece != null && diverged.findDescription(slice) == null) {
            result.complete(piece);
            return;
        }
        Failure failure = findRefusal(slice);
        long appliedPosition = getAppliedWatermark().position();
        if (failure == null && position > appliedPosition) {
            failure = new Failure(
                    ErrorCode.UNAVAILABLE, name + " is at position " + appliedPosition + ", before cut " + position);
        }
        if (failure != null) {
            result.completeExceptionally(new RequestFailedException(failure.code(), failure.message()));
            return;
        }
        var unused = rebuilder.rebuildPiece(position, slice).whenComplete((rebuilt, cause) -> {
            if (cause == null) {
                result.complete(rebuilt);
            } else {
                result.completeExceptionally(cause);
            }
        });
    }
}
