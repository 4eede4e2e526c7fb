package io.ruthven.protocol.cut;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.Sha256;
import io.ruthven.protocol.slice.PieceHash;
import io.ruthven.protocol.slice.SlicePiece;
import io.ruthven.protocol.slice.SliceSummary;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;

/** Checks that the results of several workers cover one snapshot, and each of its slices exactly once. Thread-safe. */
public final class SnapshotCoverage {
    private final SliceCoverage coverage = new SliceCoverage();
    private final SortedMap<Integer, SnapshotReceipt> receiptsByFirstSlice = new TreeMap<>();

    /** Returns the checksum of the snapshots at the position of {@code cut}, which has format 2 and any of its slices. */
    public static String computeChecksum(Cut cut) {
        CutRoot root = cut.getRoot();
        return computeChecksum(
                cut.getHeader().clusterId(),
                root.position(),
                root.referenceHash(),
                root.slices().stream().map(SlicePiece::summary).toList());
    }

    private static String computeChecksum(
            UUID clusterId, long position, PieceHash referenceHash, List<SliceSummary> summaries) {
        ByteWriter writer = new ByteWriter().writeUuid(clusterId).writeLong(position);
        referenceHash.encode(writer);
        summaries.forEach(summary -> summary.encode(writer));
        return Sha256.computeHex(writer.toByteArray());
    }

    /**
     * Records the snapshot of one worker.
     *
     * @throws IllegalArgumentException with no effect, if an earlier receipt has another cluster, position, term or
     *     reference hash, or one of the same slices
     */
    public synchronized void addReceipt(SnapshotReceipt receipt) {
        String identity = receipt.position() + " (term "
                + receipt.term() + ", cluster " + receipt.clusterId() + ", reference hash "
                + receipt.referenceHash() + ")";
        coverage.addSlices(identity, receipt.sliceCount(), receipt.slices());
        receiptsByFirstSlice.put(receipt.slices().first(), receipt);
    }

    /**
     * Returns the snapshot's checksum, in lower-case hexadecimal.
     *
     * @throws IllegalStateException if a slice is missing
     */
    public synchronized String requireComplete() {
        coverage.requireComplete();
        SnapshotReceipt first = Objects.requireNonNull(receiptsByFirstSlice.get(0));
        return computeChecksum(
                first.clusterId(),
                first.position(),
                first.referenceHash(),
                receiptsByFirstSlice.values().stream()
                        .flatMap(receipt -> receipt.summaries().stream())
                        .toList());
    }

    /** Returns the row count of the slices that are recorded so far. */
    public synchronized long getRowCount() {
        return receiptsByFirstSlice.values().stream()
                .mapToLong(SnapshotReceipt::getRowCount)
                .sum();
    }
}
