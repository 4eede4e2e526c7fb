package io.ruthven.rows.cut;

import io.ruthven.protocol.cut.CutPart;
import io.ruthven.protocol.cut.CutPiece;
import io.ruthven.protocol.cut.PartPool;
import io.ruthven.protocol.cut.PieceLayout;
import io.ruthven.protocol.slice.PieceHash;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The parts of one piece of format 2, or of a whole cut of format 1. Each is available as soon as it is rendered.
 * Thread-safe.
 *
 * <p>The arrays of row parts are pooled, so they may be read only while a reference is held. The receiver starts with one.
 */
public final class RenderedPiece {
    private final List<CompletableFuture<CutPart>> parts;
    private final int firstRowPartIndex;
    private final PartPool pool;
    private final CompletionStage<CutPiece> contents;
    private final Runnable expediter;
    private final CompletionStage<PieceHash> hash;
    private final AtomicBoolean expedited = new AtomicBoolean();
    private final AtomicInteger referenceCount = new AtomicInteger(1);

    RenderedPiece(List<CompletableFuture<CutPart>> parts, int firstRowPartIndex, PartPool pool, Runnable expediter) {
        this.parts = parts;
        this.firstRowPartIndex = firstRowPartIndex;
        this.pool = pool;
        this.expediter = expediter;
        contents = RenderJob.joinAll(parts).thenApply(CutPiece::new);
        hash = contents.thenApply(CutPiece::computeHash);
    }

    /** Gives this render priority, because a client waits for a part. */
    public void expediteRender() {
        if (!expedited.get() && expedited.compareAndSet(false, true)) {
            expediter.run();
        }
    }

    public int getPartCount() {
        return parts.size();
    }

    public CompletionStage<CutPart> getPart(int index) {
        return parts.get(index);
    }

    /** Returns the hashes of the parts that are rendered or were reused. */
    public PieceLayout getLayout() {
        return new PieceLayout(parts.stream()
                .map(part -> Optional.ofNullable(part.getNow(null)).map(done -> PieceHash.ofDigest(done.digest())))
                .toList());
    }

    /** Completes after the last part, on the thread that rendered it. */
    public CompletionStage<CutPiece> getContents() {
        return contents;
    }

    /** Completes after the last part. */
    public CompletionStage<PieceHash> getHash() {
        return hash;
    }

    /** Returns the length of the row parts that are rendered so far. The other parts are shared among cuts. */
    public long getByteCount() {
        return parts.subList(firstRowPartIndex, parts.size()).stream()
                .filter(CompletableFuture::isDone)
                .mapToLong(part -> part.join().length())
                .sum();
    }

    /** Acquires a reference, or returns false if the last one has been released. */
    public boolean tryRetain() {
        return referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
    }

    public void release() {
        if (referenceCount.decrementAndGet() == 0) {
            contents.thenAccept(piece ->
                    piece.parts().subList(firstRowPartIndex, parts.size()).forEach(pool::recyclePart));
        }
    }
}
