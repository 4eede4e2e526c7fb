package io.ruthven.shard;

import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.command.RegisterShard;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.slice.SliceMap;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.protocol.wire.Responder;
import io.ruthven.protocol.wire.Response.Failure;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.rows.slice.Slice;
import io.ruthven.runtime.EventLoop;
import io.ruthven.server.cut.PieceSource.HeldPiece;
import io.ruthven.server.settings.ShardSettings;
import io.ruthven.shard.extension.ShardContext;
import io.ruthven.shard.extension.ShardExtension;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A registered shard server: its copies, its cuts, and the requests that wait for a cut. Runs on the client's loop. */
final class ShardService implements ShardContext {
    private static final long CUT_WAIT_TIMEOUT_NS = 5_000_000_000L;

    private record PieceRequest(long position, int slice, CompletableFuture<HeldPiece> result) {}

    private record WaitingRequest(long position, Runnable action) {}

    private final RuthvenClient client;
    private final ShardSettings settings;
    private final RegisterShard registration;
    private final int sliceCount;
    private final SliceCopies copies;
    private final List<ShardExtension> extensions;
    private final EventLoop loop;
    private final String name;
    private final BitSet assignedSlices = new BitSet();
    private final DivergedCopies diverged = new DivergedCopies();
    private final KeptCuts keptCuts;
    private final FeedApplier applier;
    private final Queue<WaitingRequest> waitingRequests =
            new PriorityQueue<>(Comparator.comparingLong(WaitingRequest::position));

    ShardService(RuthvenClient client, ShardSettings settings, RegisterShard registration, SliceMap map) {
        this.client = client;
        this.settings = settings;
        this.registration = registration;
        sliceCount = map.getSliceCount();
        loop = client.getLoop();
        name = "shard server " + registration.shardId();
        SliceAssignment assignment = SliceAssignment.fromMap(map, registration.shardId());
        assignment.slices().forEach(assignedSlices::set);
        ShardCuts cuts = new ShardCuts(client, settings, registration, assignment, diverged);
        keptCuts = cuts.getKeptCuts();
        copies = new SliceCopies(client.getPlatform(), loop, settings.rowThreadCount(), assignment, diverged);
        extensions = ShardExtensions.createExtensions(this);
        applier = new FeedApplier(client, registration, assignment, copies, cuts, extensions, () -> {
            extensions.forEach(ShardExtension::onApplied);
            answerWaitingRequests();
            cuts.reserveNextCut(copies.getPageBytes());
        });
    }

    @Override
    public Watermark getAppliedWatermark() {
        return applier.getAppliedWatermark();
    }

    boolean hasDivergedCopy() {
        return !diverged.isEmpty();
    }

    /** Returns what the server needs before it serves new cuts of all its slices, or an empty string. */
    String describeWait() {
        if (!diverged.isEmpty()) {
            return diverged.describeAll();
        }
        if (!applier.getFailureText().isEmpty()) {
            return "a source of the feed: " + applier.getFailureText();
        }
        return applier.isReplaying() ? "the replay of the feed to position " + applier.getSourcePosition() : "";
    }

    @Override
    public RuthvenClient getClient() {
        return client;
    }

    @Override
    public RegisterShard getRegistration() {
        return registration;
    }

    @Override
    public ShardSettings getSettings() {
        return settings;
    }

    @Override
    public int getSliceCount() {
        return sliceCount;
    }

    @Override
    public boolean isReplaying() {
        return applier.isReplaying();
    }

    @Override
    public @Nullable Failure findRefusal(int slice) {
        if (slice < 0 || !assignedSlices.get(slice)) {
            return new Failure(ErrorCode.NOT_ASSIGNED, name + " holds no copy of slice " + slice);
        }
        String divergence = diverged.findDescription(slice);
        return divergence == null
                ? null
                : new Failure(ErrorCode.UNAVAILABLE, name + " has stopped serving a slice: " + divergence);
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
                copies.readCopy(
                        slice,
                        reader,
                        () -> responder.fail(ErrorCode.UNAVAILABLE, name + " has stopped serving slice " + slice));
            }
        });
    }

    /** Returns false if no extension handles {@code request}. */
    boolean handleRequest(Request request, Responder responder) {
        return extensions.stream().anyMatch(extension -> extension.handleRequest(request, responder));
    }

    void findPiece(long position, int pieceIndex, CompletableFuture<HeldPiece> result) {
        PieceRequest request = new PieceRequest(position, pieceIndex - CutRoot.FIRST_SLICE_PIECE, result);
        if (request.slice < 0 || !assignedSlices.get(request.slice)) {
            failRequest(request, ErrorCode.NOT_ASSIGNED, "holds no copy of piece " + pieceIndex);
        } else {
            waitForPosition(position, () -> answerRequest(request));
        }
    }

    /** Runs {@code action} once {@code position} is applied or the wait has timed out, and at once during a replay. */
    private void waitForPosition(long position, Runnable action) {
        if (position <= getAppliedWatermark().position() || applier.isReplaying()) {
            action.run();
            return;
        }
        WaitingRequest request = new WaitingRequest(position, action);
        waitingRequests.add(request);
        loop.schedule(CUT_WAIT_TIMEOUT_NS, () -> {
            if (position > getAppliedWatermark().position() && waitingRequests.remove(request)) {
                action.run();
            }
        });
    }

    private void answerWaitingRequests() {
        while (!waitingRequests.isEmpty()
                && waitingRequests.element().position <= getAppliedWatermark().position()) {
            waitingRequests.remove().action.run();
        }
    }

    private void answerRequest(PieceRequest request) {
        String divergence = diverged.findDescription(request.slice);
        HeldPiece piece = keptCuts.findPiece(request.position, request.slice);
        long appliedPosition = getAppliedWatermark().position();
        if (divergence != null) {
            failRequest(request, ErrorCode.UNAVAILABLE, "has stopped serving a slice: " + divergence);
        } else if (piece != null) {
            request.result.complete(piece);
        } else if (request.position > appliedPosition) {
            failRequest(
                    request,
                    ErrorCode.UNAVAILABLE,
                    "is at position " + appliedPosition + ", before cut " + request.position);
        } else {
            failRequest(
                    request,
                    ErrorCode.CUT_EXPIRED,
                    "does not hold cut " + request.position + ": it keeps " + keptCuts.describeCuts()
                            + ". A sharded cluster cannot rebuild an old cut; create a new one");
        }
    }

    private void failRequest(PieceRequest request, ErrorCode code, String predicate) {
        request.result.completeExceptionally(new RequestFailedException(code, name + " " + predicate));
    }
}
