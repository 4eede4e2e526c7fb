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

    /** Adds a cut that has started to render, with its pieces by slice. */
    void addCut(long position, long term, Map<Integer, RenderedPiece> pieces) {
        cuts.put(position, new Cut(term, pieces, newestRenderedBytes));
        evictCuts();
    }

    void recordRendered(long position, long byteCount) {
        Cut cut = cuts.get(position);
        if (cut != null) {
            cut.byteCount = byteCount;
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

    /** Describes the kept cuts for an error message. */
    String describeCuts() {
        return cuts.isEmpty() ? "no cut" : "only its " + cuts.size() + " newest cuts, from position " + cuts.firstKey();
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
