package io.ruthven.server.cut;

import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.rows.cut.RenderedPiece;
import java.util.concurrent.CompletionStage;

/** The pieces that one voter or shard server holds. Called on any thread; the stages may complete on any thread. */
@FunctionalInterface
public interface PieceSource {
    /**
     * A piece, whose reference stays with the source.
     *
     * @param term the term of the log entry that holds the cut's position
     */
    record HeldPiece(long term, RenderedPiece piece) {}

    /**
     * Completes once the server has reached the position of {@code cut} and has started to render the piece, or fails
     * within a bounded time with a {@link RequestFailedException}. The caller compares the terms.
     */
    CompletionStage<HeldPiece> findPiece(Watermark cut, int pieceIndex);
}
