package io.ruthven.protocol.cut;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.slice.PieceHash;
import io.ruthven.protocol.slice.SliceSummary;
import io.ruthven.protocol.slice.Slices;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What one server knows of a cut of format 2 before any row is rendered.
 *
 * @param term the term of the log entry that holds the cut's position
 * @param description null from a shard server
 * @param slices the summaries of those requested slices of which the server has a copy
 */
public record CutSummary(long term, @Nullable Description description, SortedMap<Integer, SliceSummary> slices) {
    /**
     * What a replica knows without rows.
     *
     * @param rowDigests the digest that the rules have computed for each requested slice, in order
     */
    public record Description(CutHeader header, PieceHash headerHash, PieceHash referenceHash, List<Long> rowDigests) {
        private void encode(ByteWriter writer) {
            header.writeFields(writer);
            headerHash.encode(writer);
            referenceHash.encode(writer);
            writer.writeList(rowDigests, (digest, output) -> output.writeLong(digest));
        }

        private static Description decode(ByteReader reader) {
            return new Description(
                    CutHeader.decodeFields(reader),
                    PieceHash.decode(reader),
                    PieceHash.decode(reader),
                    reader.readList(ByteReader::readLong));
        }
    }

    public void encode(ByteWriter writer) {
        writer.writeVarLong(term).writeBoolean(description != null);
        if (description != null) {
            description.encode(writer);
        }
        writer.writeVarLong(slices.size());
        for (Map.Entry<Integer, SliceSummary> entry : slices.entrySet()) {
            entry.getValue().encode(writer.writeByte(entry.getKey()));
        }
    }

    public static CutSummary decode(ByteReader reader) {
        long term = reader.readVarLong();
        Description description = reader.readBoolean() ? Description.decode(reader) : null;
        SortedMap<Integer, SliceSummary> slices = new TreeMap<>();
        for (int remaining = reader.readVarInt(Slices.BUCKET_COUNT); remaining > 0; remaining--) {
            int slice = reader.readUnsignedByte();
            if (slices.put(slice, SliceSummary.decode(reader)) != null) {
                throw new MalformedDataException("a cut summary has slice " + slice + " twice");
            }
        }
        return new CutSummary(term, description, slices);
    }
}
