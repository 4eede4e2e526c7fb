package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.util.UUID;

/** The fields of a past cut that only its rebuild reveals. It directly precedes the {@link ChecksumReport}. */
public record DescribeCut(long position, UUID clusterId, long timestampMicros, String marksVersion) implements Command {
    public DescribeCut {
        Fields.checkOptionalName("marks_version", marksVersion);
    }

    @Override
    public CommandType getType() {
        return CommandType.DESCRIBE_CUT;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        writer.writeVarLong(position)
                .writeUuid(clusterId)
                .writeLong(timestampMicros)
                .writeString(marksVersion);
    }

    static DescribeCut decodeBody(ByteReader reader) {
        return new DescribeCut(reader.readVarLong(), reader.readUuid(), reader.readLong(), reader.readString());
    }
}
