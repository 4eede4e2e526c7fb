package io.ruthven.protocol.history;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CommandType;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.number.Decimals;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One self-contained history record: a command with its result and row changes. A group has one entry per member, all
 * at the same position.
 *
 * @param principal who issued the command; empty for an applied fill, which its source attributes
 * @param continuation true if the entry repeats the command of the previous one to carry more row changes: further rows
 *     of an expiry or split, or the effect of amendments that were pending on a fill
 */
public record HistoryEntry(
        long position,
        long timestampMicros,
        String principal,
        Command command,
        Result result,
        List<RowChange> changes,
        boolean continuation) {
    /** Keeps an entry with the longest booking and principal within one history record. */
    public static final int MAX_CHANGE_COUNT = 40;

    /** Starts the value of a {@link RecordKind#COMMAND} record. An entry and its continuations have the same head. */
    public static void writeHead(
            ByteWriter value, long timestampMicros, String principal, Command command, Result result) {
        RecordKind.COMMAND.writeTag(value).writeLong(timestampMicros).writeString(principal);
        command.encode(value);
        result.encode(value);
    }

    /** Completes the value after {@link #writeHead}, with one chunk of {@code changes}. */
    public static void writeTail(ByteWriter value, EncodedChanges changes, int chunkIndex, boolean continuation) {
        changes.writeChunk(chunkIndex, value);
        value.writeBoolean(continuation);
    }

    /** Writes what follows the fill's body in a {@link RecordKind#FILL} record. */
    public static void writeFillTrailer(
            ByteWriter record, long unscaledMultiplier, int multiplierScale, long timestampMicros) {
        record.writeByte(multiplierScale).writeSignedVarLong(unscaledMultiplier).writeLong(timestampMicros);
    }

    /** Decodes a record whose value directly follows its key. Returns null for a {@link RecordKind#CHAIN} record. */
    public static @Nullable HistoryEntry decode(
            long position, byte[] buffer, int keyOffset, int keyLength, int valueLength) {
        ByteReader value = new ByteReader(buffer, keyOffset + keyLength, valueLength);
        return switch (RecordKind.readTag(value)) {
            case FILL -> decodeFill(position, new ByteReader(buffer, keyOffset, keyLength + valueLength));
            case COMMAND ->
                new HistoryEntry(
                        position,
                        value.readLong(),
                        value.readString(),
                        Command.decode(value),
                        Result.decode(value),
                        value.readList(RowChange::decode),
                        value.readBoolean());
            case CHAIN -> null;
        };
    }

    private static HistoryEntry decodeFill(long position, ByteReader record) {
        Fill fill = (Fill) CommandType.FILL.decodeBody(record);
        RowChange change = RowChange.ofExecution(fill.execution(), Decimals.readDecimal(record));
        return new HistoryEntry(
                position, record.readLong(), "", fill, Result.ofApplied(position), List.of(change), false);
    }
}
