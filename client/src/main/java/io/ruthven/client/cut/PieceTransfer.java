package io.ruthven.client.cut;

import io.ruthven.protocol.cut.CutPart;
import io.ruthven.protocol.cut.CutPiece;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.cut.PieceLayout;
import io.ruthven.protocol.slice.PieceHash;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Response.Failure;
import io.ruthven.protocol.wire.Watermark;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The parts of one piece in one download. Not thread-safe.
 *
 * <p>Only a whole piece can be checked, so a mismatch does not tell which server sent the wrong part. The transfer then
 * starts a new generation with one server at a time, and keeps the earlier parts whose hashes that server lists.
 *
 * <p>Parts of the voters' pieces come through {@link RelayStripes} in the first generation, unless few are missing.
 */
final class PieceTransfer {
    /** A voter itself sends this many parts, such as one of each section, or those of a few new instruments. */
    private static final int MAX_DIRECT_PART_COUNT = 4;

    private final int pieceIndex;
    private final SourceSet sources;
    private final PartCache cache;
    private final RelayStripes relays;

    /** The piece of the last download, if this one is probably equal. */
    private final PartCache.@Nullable HashedPiece previous;

    /** The servers that have sent a layout in this generation, and can therefore be asked for parts. */
    private final Set<Integer> readyIds = new HashSet<>();

    private final Map<PieceHash, CutPart> earlierParts = new HashMap<>();

    /** The parts that are neither present nor requested. */
    private final BitSet unrequestedIndexes = new BitSet();

    private @Nullable CutPart[] parts = new CutPart[0];
    private int[] openCounts = {};
    private boolean hasLayout;
    private boolean isUnchanged;
    private int presentCount;
    private int generation;
    private int mismatchCount;
    private @Nullable CutPiece verifiedPiece;

    PieceTransfer(int pieceIndex, SourceSet sources, RelayStripes relays, PartCache cache) {
        this.relays = relays;
        previous = pieceIndex == CutRoot.REFERENCE_PIECE ? cache.findReference() : null;
        this.pieceIndex = pieceIndex;
        this.sources = sources;
        this.cache = cache;
    }

    int getPieceIndex() {
        return pieceIndex;
    }

    SourceSet getSources() {
        return sources;
    }

    /** Returns a number that changes when the answers to earlier requests become useless. */
    int getGeneration() {
        return generation;
    }

    boolean hasLayout() {
        return hasLayout;
    }

    int getPartCount() {
        return parts.length;
    }

    int getPresentCount() {
        return presentCount;
    }

    /** Returns whether every server has had its turn and failed, so that further parts are no progress. */
    boolean isExhausted() {
        return mismatchCount > sources.getServerCount();
    }

    boolean hasAllParts() {
        return hasLayout && presentCount == parts.length;
    }

    boolean isVerified() {
        return verifiedPiece != null;
    }

    CutPiece getVerifiedPiece() {
        return Objects.requireNonNull(verifiedPiece);
    }

    boolean isReady(int serverId) {
        return relays.isActive() ? relays.hasRelay(serverId) : readyIds.contains(serverId);
    }

    boolean usesRelays() {
        return relays.isActive();
    }

    Request createLayoutRequest(Watermark cut) {
        return previous != null && generation == 0
                ? new Request.GetChangedLayout(cut, pieceIndex, previous.hash())
                : new Request.GetPieceLayout(cut, pieceIndex);
    }

    /** Takes all parts from the last download, because a server has the same hash. Returns false if none was offered. */
    boolean tryReusePrevious() {
        if (previous == null || generation > 0) {
            return false;
        }
        if (!hasLayout) {
            hasLayout = true;
            isUnchanged = true;
            parts = previous.piece().parts().toArray(CutPart[]::new);
            presentCount = parts.length;
        }
        return true;
    }

    boolean isMissing(int partIndex) {
        return parts[partIndex] == null;
    }

    /** Returns the lowest part for {@code serverId} that is neither present nor requested, or -1. */
    int findUnrequestedIndex(int serverId) {
        int index = unrequestedIndexes.nextSetBit(0);
        while (index >= 0 && relays.isActive() && relays.selectRelay(index) != serverId) {
            index = unrequestedIndexes.nextSetBit(index + 1);
        }
        return index;
    }

    void addLayout(int serverId, PieceLayout layout) {
        int partCount = layout.partHashes().size();
        boolean isFirstLayout = !hasLayout;
        if (isFirstLayout) {
            hasLayout = true;
            parts = new CutPart[partCount];
            openCounts = new int[partCount];
            unrequestedIndexes.set(0, partCount);
        } else if (partCount != parts.length) {
            mismatchCount++;
            startGeneration();
            return;
        }
        readyIds.add(serverId);
        for (int index = 0; index < partCount; index++) {
            PieceHash hash = layout.partHashes().get(index).orElse(null);
            if (hash != null && isMissing(index)) {
                CutPart known =
                        earlierParts.containsKey(hash) ? earlierParts.remove(hash) : cache.findPart(pieceIndex, hash);
                if (known != null) {
                    addPart(index, known);
                }
            }
        }
        if (isFirstLayout && generation == 0 && parts.length - presentCount > MAX_DIRECT_PART_COUNT) {
            relays.activateRelays();
        }
    }

    /** Moves the other parts of {@code serverId} to other relays, if it is one. Returns whether it has. */
    boolean tryDropSlowRelay(int serverId) {
        return relays.tryDropSlowRelay(serverId);
    }

    void openRequest(int partIndex) {
        openCounts[partIndex]++;
        unrequestedIndexes.clear(partIndex);
    }

    void closeRequest(int partIndex) {
        unrequestedIndexes.set(partIndex, --openCounts[partIndex] == 0 && isMissing(partIndex));
    }

    /** Takes ownership of {@code part}, whose index must be missing. */
    void addPart(int partIndex, CutPart part) {
        parts[partIndex] = part;
        unrequestedIndexes.clear(partIndex);
        presentCount++;
    }

    void dropServer(int serverId, Failure failure) {
        if (relays.tryDropRelay(serverId)) {
            return;
        }
        readyIds.remove(serverId);
        sources.dropServer(serverId, failure);
        if (generation > 0) {
            startGeneration();
        }
    }

    /** Responds to a stall by asking one more server, or after a mismatch the next one. */
    void startRound(boolean areLayoutsOverdue) {
        if (areLayoutsOverdue) {
            relays.recordStall();
        }
        if (generation == 0) {
            sources.startRound(serverId -> areLayoutsOverdue && !readyIds.contains(serverId));
        } else {
            sources.readmitDroppedServers();
            startGeneration();
        }
    }

    /** Compares the piece with {@code expectedHash} if it is complete. Returns false, having discarded it, if they differ. */
    boolean verifyIfComplete(PieceHash expectedHash) {
        if (isVerified() || !hasAllParts()) {
            return true;
        }
        if (isUnchanged && previous != null && previous.hash().equals(expectedHash)) {
            verifiedPiece = previous.piece();
            return true;
        }
        CutPiece piece = new CutPiece(listPresentParts());
        if (piece.computeHash().equals(expectedHash)) {
            verifiedPiece = piece;
            cache.putPiece(pieceIndex, piece, expectedHash);
            earlierParts.values().forEach(cache.getPool()::recyclePart);
            earlierParts.clear();
            return true;
        }
        if (generation > 0) {
            readyIds.forEach(serverId -> sources.dropServer(
                    serverId,
                    new Failure(
                            ErrorCode.UNAVAILABLE,
                            "replica " + serverId + ": " + CutRoot.describePiece(pieceIndex)
                                    + " does not match its hash")));
        }
        mismatchCount++;
        startGeneration();
        return false;
    }

    private void startGeneration() {
        for (CutPart part : listPresentParts()) {
            if (earlierParts.putIfAbsent(PieceHash.ofDigest(part.digest()), part) != null) {
                cache.getPool().recyclePart(part);
            }
        }
        generation++;
        hasLayout = false;
        isUnchanged = false;
        relays.deactivateRelays();
        parts = new CutPart[0];
        presentCount = 0;
        unrequestedIndexes.clear();
        readyIds.clear();
        sources.restrictToNextServer();
    }

    private List<CutPart> listPresentParts() {
        return Arrays.stream(parts).filter(Objects::nonNull).toList();
    }
}
