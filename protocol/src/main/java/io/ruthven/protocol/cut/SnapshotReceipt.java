package io.ruthven.protocol.cut;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.slice.PieceHash;
import io.ruthven.protocol.slice.SliceRange;
import io.ruthven.protocol.slice.SliceSummary;
import io.ruthven.protocol.slice.Slices;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/**
 * Identifies the snapshot of one worker to a reducer; see {@link SnapshotCoverage}.
 *
 * @param term the term of the log entry that holds {@code position}
 * @param referenceHash the hash of the piece with the instruments, marks, exchange rates and splits
 * @param sliceCount the slice count of the cluster
 * @param summaries one for each of {@code slices}, in order
 */
public record SnapshotReceipt(
        UUID clusterId,
        long position,
        long term,
        PieceHash referenceHash,
        int sliceCount,
        SliceRange slices,
        List<SliceSummary> summaries) {
    public SnapshotReceipt {
        summaries = List.copyOf(summaries);
        if (!Slices.isValidCount(sliceCount) || slices.last() >= sliceCount || summaries.size() != slices.getCount()) {
            throw new IllegalArgumentException("a snapshot of " + sliceCount + " slices cannot have slices " + slices
                    + " with " + summaries.size() + " summaries");
        }
    }

    /** Returns the row count of {@link #slices}. */
    public long getRowCount() {
        return summaries.stream().mapToLong(SliceSummary::rowCount).sum();
    }

    public byte[] toBytes() {
        ByteWriter writer = new ByteWriter().writeUuid(clusterId);
        referenceHash.encode(writer.writeLong(position).writeLong(term));
        writer.writeShort(sliceCount).writeShort(slices.first()).writeShort(slices.last());
        summaries.forEach(summary -> summary.encode(writer));
        return writer.toByteArray();
    }

    /** Decodes the result of {@link #toBytes}, or throws {@link MalformedDataException}. */
    public static SnapshotReceipt fromBytes(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        UUID clusterId = reader.readUuid();
        long position = reader.readLong();
        long term = reader.readLong();
        PieceHash referenceHash = PieceHash.decode(reader);
        int sliceCount = reader.readUnsignedShort();
        try {
            SliceRange slices = new SliceRange(reader.readUnsignedShort(), reader.readUnsignedShort());
            List<SliceSummary> summaries = new ArrayList<>();
            while (summaries.size() < slices.getCount()) {
                summaries.add(SliceSummary.decode(reader));
            }
            reader.requireEnd();
            return new SnapshotReceipt(clusterId, position, term, referenceHash, sliceCount, slices, summaries);
        } catch (IllegalArgumentException e) {
            throw new MalformedDataException("invalid snapshot receipt: " + e.getMessage());
        }
    }
}
