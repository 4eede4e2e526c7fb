package io.ruthven.shard;

import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.command.RegisterShard;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.slice.SliceMap;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.runtime.EventLoop;
import io.ruthven.server.cut.PieceSource.HeldPiece;
import io.ruthven.server.settings.ShardSettings;
import java.util.BitSet;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** A registered shard server: its copies, its cuts, and the requests that wait for a cut. Runs on the client's loop. */
final class ShardService {
    private static final long CUT_WAIT_TIMEOUT_NS = 5_000_000_000L;

    private record PieceRequest(long position, int slice, CompletableFuture<HeldPiece> result) {}

    private final EventLoop loop;
    private final String name;
    private final BitSet assignedSlices = new BitSet();
    private final DivergedCopies diverged = new DivergedCopies();
    private final KeptCuts keptCuts;
    private final FeedApplier applier;
    private final Queue<PieceRequest> waitingRequests =
            new PriorityQueue<>(Comparator.comparingLong(PieceRequest::position));

    ShardService(RuthvenClient client, ShardSettings settings, RegisterShard registration, SliceMap map) {
        loop = client.getLoop();
        name = "shard server " + registration.shardId();
        SliceAssignment assignment = SliceAssignment.fromMap(map, registration.shardId());
        assignment.slices().forEach(assignedSlices::set);
        ShardCuts cuts = new ShardCuts(client, settings, registration, assignment, diverged);
        keptCuts = cuts.getKeptCuts();
        SliceCopies copies =
                new SliceCopies(client.getPlatform(), loop, settings.rowThreadCount(), assignment, diverged);
        applier = new FeedApplier(client, registration, assignment, copies, cuts, () -> {
            answerWaitingRequests();
            cuts.reserveNextCut(copies.getPageBytes());
        });
    }

    Watermark getAppliedWatermark() {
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

    void findPiece(long position, int pieceIndex, CompletableFuture<HeldPiece> result) {
        PieceRequest request = new PieceRequest(position, pieceIndex - CutRoot.FIRST_SLICE_PIECE, result);
        if (request.slice < 0 || !assignedSlices.get(request.slice)) {
            failRequest(request, ErrorCode.NOT_ASSIGNED, "holds no copy of piece " + pieceIndex);
        } else if (position <= getAppliedWatermark().position() || applier.isReplaying()) {
            answerRequest(request);
        } else {
            waitingRequests.add(request);
            loop.schedule(CUT_WAIT_TIMEOUT_NS, () -> {
                if (!result.isDone() && waitingRequests.remove(request)) {
                    answerRequest(request);
                }
            });
        }
    }

    private void answerWaitingRequests() {
        while (!waitingRequests.isEmpty()
                && waitingRequests.element().position <= getAppliedWatermark().position()) {
            answerRequest(waitingRequests.remove());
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
