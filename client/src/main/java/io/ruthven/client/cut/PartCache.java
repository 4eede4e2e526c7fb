package io.ruthven.client.cut;

import io.ruthven.protocol.Bytes;
import io.ruthven.protocol.cut.CutPart;
import io.ruthven.protocol.cut.CutPiece;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.cut.PartPool;
import io.ruthven.protocol.cut.PieceSection;
import io.ruthven.protocol.slice.PieceHash;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Owns the memory of received parts. Rows change in every cut, so they use the pool. Any other part has its own array, and
 * is kept by hash until the same piece is next downloaded. Thread-safe.
 */
final class PartCache {
    record HashedPiece(CutPiece piece, PieceHash hash) {}

    private final PartPool pool;
    private final Map<Integer, Map<PieceHash, CutPart>> partsByPiece = new ConcurrentHashMap<>();
    private volatile @Nullable HashedPiece reference;

    PartCache(PartPool pool) {
        this.pool = pool;
    }

    PartPool getPool() {
        return pool;
    }

    /** Copies and hashes a received part. */
    CutPart copyPart(byte[] source, int offset, int length) {
        return hasRows(source, offset, length)
                ? pool.copyPart(source, offset, length)
                : CutPart.of(Arrays.copyOfRange(source, offset, offset + length));
    }

    @Nullable
    CutPart findPart(int pieceIndex, PieceHash hash) {
        return partsByPiece.getOrDefault(pieceIndex, Map.of()).get(hash);
    }

    /** Returns the reference piece of the last download, if any. */
    @Nullable
    HashedPiece findReference() {
        return reference;
    }

    void putPiece(int pieceIndex, CutPiece piece, PieceHash hash) {
        if (pieceIndex == CutRoot.REFERENCE_PIECE) {
            reference = new HashedPiece(piece, hash);
        }
        Map<PieceHash, CutPart> parts = new HashMap<>();
        for (CutPart part : piece.parts()) {
            if (!hasRows(part.bytes(), part.offset(), part.length())) {
                parts.put(PieceHash.ofDigest(part.digest()), part);
            }
        }
        partsByPiece.put(pieceIndex, parts);
    }

    void removePiece(int pieceIndex) {
        partsByPiece.remove(pieceIndex);
    }

    private static boolean hasRows(byte[] bytes, int offset, int length) {
        return length >= Integer.BYTES && Bytes.getInt(bytes, offset) == PieceSection.ROWS.getCode();
    }
}
