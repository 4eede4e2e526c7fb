package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;

/**
 * What the leader knows of the state at a {@link StartMigration}, and other voters would compute differently or slowly.
 *
 * @param checkpointSize with {@code checkpointChecksum}, identifies the voters' checkpoint file at {@code startPosition}
 * @param openingEpochDay the date up to which every row will count as possibly opened. It decides only which commands read
 *     their rows, so any value is correct
 * @param hasNumericName whether any account has a name of digits
 */
public record DescribeLocalRows(
        long startPosition, long checkpointSize, long checkpointChecksum, int openingEpochDay, boolean hasNumericName)
        implements MigrationCommand {
    @Override
    public CommandType getType() {
        return CommandType.DESCRIBE_LOCAL_ROWS;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        writer.writeVarLong(startPosition).writeVarLong(checkpointSize).writeLong(checkpointChecksum);
        writer.writeShort(openingEpochDay).writeBoolean(hasNumericName);
    }

    public static DescribeLocalRows decodeBody(ByteReader reader) {
        return new DescribeLocalRows(
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readLong(),
                reader.readUnsignedShort(),
                reader.readBoolean());
    }
}
