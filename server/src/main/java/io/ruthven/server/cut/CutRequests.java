package io.ruthven.server.cut;

import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.CutInfo;
import io.ruthven.protocol.cut.CutHeader;
import io.ruthven.protocol.cut.CutManifest;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.cut.CutSection;
import io.ruthven.protocol.cut.CutSummary;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.protocol.wire.Responder;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.rows.cut.RenderResult;
import io.ruthven.rows.cut.RenderedCut;
import io.ruthven.rows.cut.RenderedPiece;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.LongFunction;

/** Answers the requests for the contents of a replica's cuts, in both formats. Thread-safe. */
final class CutRequests {
    private final CutHost host;
    private final Executor sequencer;
    private final ShardedRoots shardedRoots;
    private final LongFunction<CachedCut> cutRequester;
    private final PieceService pieces = new PieceService(this::findPiece);

    /** {@code cutRequester} returns the cached cut at a position, and starts to rebuild it if there is none. */
    CutRequests(CutHost host, Executor sequencer, ShardedRoots shardedRoots, LongFunction<CachedCut> cutRequester) {
        this.host = host;
        this.sequencer = sequencer;
        this.shardedRoots = shardedRoots;
        this.cutRequester = cutRequester;
    }

    /** Returns false if {@code request} does not concern the contents of a cut. */
    boolean tryAnswer(Request request, Responder responder) {
        if (request instanceof Request.GetCutPart part) {
            PieceService.sendPart(
                    () -> findPieces(part.position(), CreateCut.FORMAT_VERSION).thenApply(all -> all.get(0)),
                    part.position(),
                    part.partIndex(),
                    responder);
        } else if (request instanceof Request.GetCutManifest manifest) {
            sendDescription(manifest.position(), CreateCut.FORMAT_VERSION, responder);
        } else if (request instanceof Request.GetCutRoot root) {
            sendDescription(root.position(), CutRoot.FORMAT_VERSION, responder);
        } else if (request instanceof Request.GetPieceLayout layout) {
            pieces.getLayout(layout, responder);
        } else if (request instanceof Request.GetChangedLayout layout) {
            pieces.getChangedLayout(layout, responder);
        } else if (request instanceof Request.GetCutSummary summary) {
            sendSummary(summary, responder);
        } else if (request instanceof Request.GetPiecePart part) {
            pieces.getPart(part, responder);
        } else {
            return false;
        }
        return true;
    }

    private void sendSummary(Request.GetCutSummary request, Responder responder) {
        CompletionStage<Long> term = CompletableFuture.completedFuture(new Watermark(request.position(), 0))
                .thenComposeAsync(host::awaitWatermark, sequencer);
        CompletionStage<CutSummary> summary = this.<RenderedCut>requestStage(
                        request.position(), cached -> cached.rendered)
                .thenCompose(cut -> {
                    checkFormat(request.position(), cut.getFormatVersion(), CutRoot.FORMAT_VERSION);
                    return term.thenCompose(
                            found -> cut.summarizeSlices(found, request.sliceCount(), request.slices()));
                });
        PieceService.awaitStage(summary, responder, found -> PieceService.sendEncoded(found::encode, responder));
    }

    /** Sends the manifest or the root once the cut is confirmed. Fails for a released cut, even if it is still cached. */
    private void sendDescription(long position, int formatVersion, Responder responder) {
        sequencer.execute(() -> PieceService.awaitStage(
                host.findCut(position).thenComposeAsync(info -> awaitDescription(info, formatVersion), sequencer),
                responder,
                bytes -> responder.respond(new Response.Data(bytes, 0, bytes.length))));
    }

    private CompletionStage<byte[]> awaitDescription(CutInfo info, int formatVersion) {
        checkFormat(info.position(), info.formatVersion(), formatVersion);
        if (host.isShardedAt(info.position())) {
            return shardedRoots.awaitRoot(info.position()).thenApply(CutRoot::toChecksummedBytes);
        }
        return findPieces(info.position(), formatVersion)
                .thenCompose(unused -> requestStage(info.position(), cached -> cached.confirmedResult))
                .thenApply(result -> {
                    if (result instanceof RenderResult.WholeCut whole) {
                        return whole.description();
                    }
                    throw new RequestFailedException(ErrorCode.UNAVAILABLE, "the replica has reloaded its state");
                });
    }

    /** The log has checked the term by then, so the piece carries the client's. */
    private CompletionStage<PieceSource.HeldPiece> findPiece(Watermark cut, int pieceIndex) {
        CompletionStage<List<RenderedPiece>> found = cut.term() == 0
                ? findPieces(cut.position(), CutRoot.FORMAT_VERSION)
                : CompletableFuture.completedFuture(cut)
                        .thenComposeAsync(host::awaitWatermark, sequencer)
                        .thenCompose(unused -> findPieces(cut.position(), CutRoot.FORMAT_VERSION));
        return found.thenApply(all -> {
            if (pieceIndex >= all.size()) {
                throw new RequestFailedException(
                        ErrorCode.NOT_ASSIGNED,
                        "this replica holds no copy of slice " + (pieceIndex - CutRoot.FIRST_SLICE_PIECE));
            }
            return new PieceSource.HeldPiece(cut.term(), all.get(pieceIndex));
        });
    }

    private CompletionStage<List<RenderedPiece>> findPieces(long position, int formatVersion) {
        return this.<RenderedCut>requestStage(position, cached -> cached.rendered)
                .thenApply(cut -> {
                    checkFormat(position, cut.getFormatVersion(), formatVersion);
                    if (formatVersion == CreateCut.FORMAT_VERSION) {
                        checkPartCount(cut.getHeader());
                    }
                    return cut.getPieces();
                });
    }

    private static void checkFormat(long position, int formatVersion, int requestedVersion) {
        if (formatVersion != requestedVersion) {
            throw new RequestFailedException(
                    ErrorCode.FAILED_PRECONDITION,
                    "cut " + position + " has format " + formatVersion + ", but the request is for format "
                            + requestedVersion);
        }
    }

    /** The code is not {@code FAILED_PRECONDITION}, with which a client would ask for this position in format 2. */
    private static void checkPartCount(CutHeader header) {
        if (header.getPartCount() > CutManifest.MAX_PART_COUNT) {
            throw new RequestFailedException(
                    ErrorCode.MALFORMED_REQUEST,
                    "cut " + header.position() + " has " + header.getEntryCount(CutSection.ROWS) + " rows and "
                            + header.getEntryCount(CutSection.ACCOUNTS) + " accounts in " + header.getPartCount()
                            + " parts, but format 1 holds at most " + CutManifest.MAX_PART_COUNT
                            + "; take a new cut in format 2 (--cut-format 2)");
        }
    }

    /** A shared lookup may have begun before the position was retained, so a request repeats one that finds no cut. */
    private <T> CompletionStage<T> requestStage(long position, Function<CachedCut, CompletionStage<T>> stage) {
        return stage.apply(cutRequester.apply(position))
                .exceptionallyComposeAsync(
                        failure -> RequestFailedException.fromCause(failure)
                                        .getCode()
                                        .isRetryable()
                                ? CompletableFuture.failedFuture(failure)
                                : host.findCut(position).thenCompose(info -> stage.apply(cutRequester.apply(position))),
                        sequencer);
    }
}
