package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;

/** One replica's checksum of the cut or checkpoint at {@code position}. Two equal reports confirm it. */
public record ChecksumReport(Subject subject, long position, int replicaId, long rowCount, String checksum)
        implements Command {
    /** What the checksum covers. */
    public enum Subject {
        CUT,
        CHECKPOINT
    }

    public ChecksumReport {
        Fields.checkId("replica_id", replicaId);
        Fields.checkName("checksum", checksum);
    }

    @Override
    public CommandType getType() {
        return CommandType.CHECKSUM_REPORT;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        writer.writeBoolean(subject == Subject.CHECKPOINT)
                .writeVarLong(position)
                .writeVarLong(replicaId);
        writer.writeVarLong(rowCount).writeString(checksum);
    }

    static ChecksumReport decodeBody(ByteReader reader) {
        return new ChecksumReport(
                reader.readBoolean() ? Subject.CHECKPOINT : Subject.CUT,
                reader.readVarLong(),
                reader.readVarInt(Integer.MAX_VALUE),
                reader.readVarLong(),
                reader.readString());
    }
}
