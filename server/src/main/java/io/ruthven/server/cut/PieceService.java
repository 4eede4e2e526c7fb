package io.ruthven.server.cut;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Request.GetChangedLayout;
import io.ruthven.protocol.wire.Request.GetPieceLayout;
import io.ruthven.protocol.wire.Request.GetPiecePart;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.protocol.wire.Responder;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.rows.cut.RenderedPiece;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Serves the pieces of a voter or a shard server, while they are still rendering. Thread-safe. */
public final class PieceService {
    private final PieceSource source;

    public PieceService(PieceSource source) {
        this.source = source;
    }

    public void getLayout(GetPieceLayout request, Responder responder) {
        awaitStage(
                findPiece(request.cut(), request.pieceIndex()),
                responder,
                piece -> sendEncoded(piece.getLayout()::encode, responder));
    }

    /** Answers once the piece is rendered, so a layout has the hash of every part. */
    public void getChangedLayout(GetChangedLayout request, Responder responder) {
        awaitStage(findPiece(request.cut(), request.pieceIndex()), responder, piece -> {
            piece.expediteRender();
            awaitStage(piece.getHash(), responder, hash -> {
                if (hash.equals(request.knownHash())) {
                    responder.respond(new Response.Done());
                } else {
                    sendEncoded(piece.getLayout()::encode, responder);
                }
            });
        });
    }

    /** Answers as soon as the part is rendered. The piece is retained only while the part is copied. */
    public void getPart(GetPiecePart request, Responder responder) {
        sendPart(
                () -> findPiece(request.cut(), request.pieceIndex()),
                request.cut().position(),
                request.partIndex(),
                responder);
    }

    private CompletionStage<RenderedPiece> findPiece(Watermark cut, int pieceIndex) {
        return source.findPiece(cut, pieceIndex).thenApply(held -> {
            if (cut.term() != 0 && cut.term() != held.term()) {
                throw new RequestFailedException(
                        ErrorCode.HISTORY_CONFLICT,
                        "the client has seen cut " + cut.position() + " in term " + cut.term()
                                + ", but this server's log has term " + held.term() + " at that position");
            }
            return held.piece();
        });
    }

    /** Repeats {@code lookup} if it yields a piece that is evicted before its part is rendered. */
    static void sendPart(
            Supplier<CompletionStage<RenderedPiece>> lookup, long position, int partIndex, Responder responder) {
        awaitStage(lookup.get(), responder, piece -> {
            if (partIndex >= piece.getPartCount()) {
                responder.fail(ErrorCode.NOT_FOUND, "cut " + position + " has no part " + partIndex);
                return;
            }
            piece.expediteRender();
            awaitStage(piece.getPart(partIndex), responder, part -> {
                if (piece.tryRetain()) {
                    responder.respond(new Response.Data(part.bytes(), part.offset(), part.length()), piece::release);
                } else {
                    sendPart(
                            () -> lookup.get().thenApply(next -> checkReplaced(piece, next, position)),
                            position,
                            partIndex,
                            responder);
                }
            });
        });
    }

    /** Ends the repetition if the source still lists a piece that it has released. */
    private static RenderedPiece checkReplaced(RenderedPiece released, RenderedPiece next, long position) {
        if (next == released) {
            throw new RequestFailedException(ErrorCode.UNAVAILABLE, "cut " + position + " was evicted");
        }
        return next;
    }

    static void sendEncoded(Consumer<ByteWriter> encoder, Responder responder) {
        ByteWriter writer = new ByteWriter();
        encoder.accept(writer);
        responder.respond(new Response.Data(writer.getArray(), 0, writer.getLength()));
    }

    static <T> void awaitStage(CompletionStage<T> stage, Responder responder, Consumer<T> action) {
        stage.whenComplete((result, failure) -> {
            if (failure == null) {
                action.accept(result);
            } else {
                responder.respond(RequestFailedException.fromCause(failure).toFailure());
            }
        });
    }
}
