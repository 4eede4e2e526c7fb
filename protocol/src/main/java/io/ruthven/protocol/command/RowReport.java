package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.util.List;
import java.util.UUID;

/**
 * Some of one shard server's values at the marker of a watch. The leader consumes a report instead of logging it.
 *
 * @param isOversized whether the copies of this server alone have more than {@link WatchRows#getMaxRowCount} rows in the scope
 */
public record RowReport(long watchId, int shardId, UUID incarnation, boolean isOversized, List<Part> parts)
        implements WatchCommand, ShardOrigin {
    /** With the accounts of one watch, this many rows fit one submission. */
    public static final int MAX_ROW_COUNT = 2048;

    /** Suffices for two rows of every account in one slice. */
    private static final int MAX_PART_COUNT = 1 << 21;

    /**
     * Up to {@link #MAX_ROW_COUNT} rows of one slice in key order, or by instrument for a staged plan. A slice has at least one part, and its accounts are in the
     * first. Equal copies yield equal parts.
     *
     * @param sliceDigest the sum of the row digest and the change digest of the copy, modulo 2^64
     */
    public record Part(
            int slice, int partIndex, int partCount, long sliceDigest, List<RowValue> rows, List<Account> accounts) {
        public Part {
            Fields.checkRange("part index", partIndex, 0, partCount - 1L);
            rows = List.copyOf(rows);
            accounts = List.copyOf(accounts);
        }

        private void encode(ByteWriter writer) {
            writer.writeByte(slice)
                    .writeVarLong(partIndex)
                    .writeVarLong(partCount)
                    .writeLong(sliceDigest);
            writer.writeList(rows, RowValue::encode).writeList(accounts, Account::encode);
        }

        private static Part decode(ByteReader reader) {
            return new Part(
                    reader.readUnsignedByte(),
                    reader.readVarInt(MAX_PART_COUNT),
                    reader.readVarInt(MAX_PART_COUNT),
                    reader.readLong(),
                    reader.readList(RowValue::decode),
                    reader.readList(Account::decode));
        }
    }

    public RowReport {
        Fields.checkShardId(shardId);
        parts = List.copyOf(parts);
    }

    @Override
    public CommandType getType() {
        return CommandType.ROW_REPORT;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        writer.writeVarLong(watchId).writeByte(shardId).writeUuid(incarnation).writeBoolean(isOversized);
        writer.writeList(parts, Part::encode);
    }

    static RowReport decodeBody(ByteReader reader) {
        return new RowReport(
                reader.readVarLong(),
                reader.readUnsignedByte(),
                reader.readUuid(),
                reader.readBoolean(),
                reader.readList(Part::decode));
    }
}
