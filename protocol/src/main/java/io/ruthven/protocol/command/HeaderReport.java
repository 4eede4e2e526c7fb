package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.slice.PieceHash;
import io.ruthven.protocol.slice.Slices;
import java.util.Arrays;
import java.util.List;

/**
 * One voter's pieces of the cut at {@code position} of a sharded cluster. Two equal reports confirm them.
 *
 * @param sliceDigests for a past cut, which has no marker, the sum of the row digest and the change digest that the voter
 *     has rebuilt for each slice; otherwise empty
 */
public record HeaderReport(
        long position, int replicaId, PieceHash headerHash, PieceHash referenceHash, List<Long> sliceDigests)
        implements Command {
    public HeaderReport {
        Fields.checkId("replica_id", replicaId);
        Fields.checkRange("digest count", sliceDigests.size(), 0, Slices.BUCKET_COUNT);
        sliceDigests = List.copyOf(sliceDigests);
    }

    public HeaderReport(long position, int replicaId, PieceHash headerHash, PieceHash referenceHash) {
        this(position, replicaId, headerHash, referenceHash, List.of());
    }

    public HeaderReport withSliceDigests(long[] digests) {
        return new HeaderReport(
                position,
                replicaId,
                headerHash,
                referenceHash,
                Arrays.stream(digests).boxed().toList());
    }

    @Override
    public CommandType getType() {
        return CommandType.HEADER_REPORT;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        headerHash.encode(writer.writeVarLong(position).writeVarLong(replicaId));
        referenceHash.encode(writer);
        writer.writeList(sliceDigests, (digest, output) -> output.writeLong(digest));
    }

    static HeaderReport decodeBody(ByteReader reader) {
        return new HeaderReport(
                reader.readVarLong(),
                reader.readVarInt(Integer.MAX_VALUE),
                PieceHash.decode(reader),
                PieceHash.decode(reader),
                reader.readList(ByteReader::readLong));
    }
}
