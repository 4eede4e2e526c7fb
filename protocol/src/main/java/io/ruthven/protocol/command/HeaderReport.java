package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.slice.PieceHash;

/** One voter's pieces of the cut at {@code position} of a sharded cluster. Two equal reports confirm them. */
public record HeaderReport(long position, int replicaId, PieceHash headerHash, PieceHash referenceHash)
        implements Command {

    public HeaderReport {
        Fields.checkId("replica_id", replicaId);
    }

    @Override
    public CommandType getType() {
        return CommandType.HEADER_REPORT;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        headerHash.encode(writer.writeVarLong(position).writeVarLong(replicaId));
        referenceHash.encode(writer);
    }

    static HeaderReport decodeBody(ByteReader reader) {
        return new HeaderReport(
                reader.readVarLong(),
                reader.readVarInt(Integer.MAX_VALUE),
                PieceHash.decode(reader),
                PieceHash.decode(reader));
    }
}
