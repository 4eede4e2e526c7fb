package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.slice.SlicePiece;
import java.util.List;
import java.util.UUID;

/**
 * Some of one shard server's pieces of the cut at {@code position}. Two equal reports with the voters' digest confirm a slice.
 *
 * @param changeDigest the sum, modulo 2^64, of the change digests of their slices
 */
public record SliceReport(long position, int shardId, UUID incarnation, List<SlicePiece> pieces, long changeDigest)
        implements Command, ShardOrigin {
    /** Keeps a report within one history record. */
    public static final int MAX_PIECE_COUNT = 48;

    public SliceReport {
        Fields.checkShardId(shardId);
        Fields.checkRange("piece count", pieces.size(), 1, MAX_PIECE_COUNT);
        pieces = List.copyOf(pieces);
    }

    @Override
    public CommandType getType() {
        return CommandType.SLICE_REPORT;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        writer.writeVarLong(position).writeByte(shardId).writeUuid(incarnation).writeList(pieces, SlicePiece::encode);
        writer.writeLong(changeDigest);
    }

    static SliceReport decodeBody(ByteReader reader) {
        return new SliceReport(
                reader.readVarLong(),
                reader.readUnsignedByte(),
                reader.readUuid(),
                reader.readList(SlicePiece::decode),
                reader.readLong());
    }
}
