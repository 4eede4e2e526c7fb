package io.ruthven.shard;

import io.ruthven.rows.cut.RenderedPiece;
import io.ruthven.server.cut.PieceSource.HeldPiece;
import io.ruthven.server.settings.ShardSettings;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The pieces of a server's newest cuts, within a count and a size. It owns one reference to each piece. */
final class KeptCuts {
    private static final class Cut {
        final long term;
        final Map<Integer, RenderedPiece> pieces;

        /** That of the previous cut until this one is rendered, so that its memory is free before it is needed. */
        long byteCount;

        long renderedBytes;

        Cut(long term, Map<Integer, RenderedPiece> pieces, long byteCount) {
            this.term = term;
            this.pieces = pieces;
            this.byteCount = byteCount;
        }
    }

    private final ShardSettings settings;
    private final NavigableMap<Long, Cut> cuts = new TreeMap<>();
    private long newestRenderedPosition;
    private long newestRenderedBytes;

    KeptCuts(ShardSettings settings) {
        this.settings = settings;
    }

    /** Adds a cut that has started to render, with its pieces by slice. A later call may add further slices. */
    void addCut(long position, long term, Map<Integer, RenderedPiece> pieces) {
        Cut cut = cuts.computeIfAbsent(position, absent -> new Cut(term, new TreeMap<>(), newestRenderedBytes));
        pieces.forEach((slice, piece) -> releasePiece(cut.pieces.put(slice, piece)));
        evictCuts();
    }

    void removeSlice(int slice) {
        cuts.values().forEach(cut -> releasePiece(cut.pieces.remove(slice)));
    }

    void recordRendered(long position, long byteCount) {
        Cut cut = cuts.get(position);
        if (cut != null) {
            cut.renderedBytes += byteCount;
            cut.byteCount = cut.renderedBytes;
        }
        if (position > newestRenderedPosition) {
            newestRenderedPosition = position;
            newestRenderedBytes = byteCount;
        }
        evictCuts();
    }

    /**
     * Returns the size of the kept cuts once the next one is rendered. Returns 0 while a cut renders, and if the next
     * one reuses the memory of an evicted cut.
     *
     * @param firstCutBytes the estimate of a cut's size until one has been rendered
     */
    long predictGrownBytes(long firstCutBytes) {
        if (cuts.isEmpty()) {
            return firstCutBytes;
        }
        long grownBytes = sumBytes() + newestRenderedBytes;
        boolean evictsCut = cuts.size() > 1 && exceedsLimit(cuts.size() + 1, grownBytes);
        return evictsCut || cuts.lastKey() > newestRenderedPosition ? 0 : grownBytes;
    }

    @Nullable
    HeldPiece findPiece(long position, int slice) {
        Cut cut = cuts.get(position);
        RenderedPiece piece = cut == null ? null : cut.pieces.get(slice);
        return cut == null || piece == null ? null : new HeldPiece(cut.term, piece);
    }

    private static void releasePiece(@Nullable RenderedPiece piece) {
        if (piece != null) {
            piece.release();
        }
    }

    private void evictCuts() {
        while (!cuts.isEmpty() && cuts.firstKey() < newestRenderedPosition && exceedsLimit(cuts.size(), sumBytes())) {
            cuts.pollFirstEntry().getValue().pieces.values().forEach(RenderedPiece::release);
        }
    }

    private boolean exceedsLimit(int cutCount, long byteCount) {
        return cutCount > settings.maxKeptCutCount() || byteCount > settings.maxKeptCutBytes();
    }

    private long sumBytes() {
        return cuts.values().stream().mapToLong(cut -> cut.byteCount).sum();
    }
}
