package io.ruthven.protocol.history;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CommandType;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.OpeningBatch;
import io.ruthven.protocol.command.Result;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One self-contained history record: a command with its result and its row changes, all of one trade date. Every reader
 * of history takes the changes from here and evaluates no rule. A group has one entry per member, all at one position.
 *
 * @param principal who issued the command; may be empty for a fill from its source's gateway
 * @param continuation true if the entry only carries more changes of a booking that an earlier entry applied: further
 *     rows of an expiry or split, the effect of an amendment that was pending, or a split's conversion of a late booking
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

    /** Returns the trade date of {@link #changes}, or null if the command is not a booking. */
    public @Nullable LocalDate getTradeDate() {
        return command instanceof Booking booking ? booking.id().tradeDate() : null;
    }

    /** Returns whether a change has this account and this instrument, of which 0 stands for any. */
    public boolean hasChange(int accountId, int instrumentId) {
        if (changes instanceof OpeningChanges openings) {
            return openings.hasRow(accountId, instrumentId);
        }
        for (RowChange change : changes) {
            if ((accountId == 0 || accountId == change.accountId())
                    && (instrumentId == 0 || instrumentId == change.instrumentId())) {
                return true;
            }
        }
        return false;
    }

    /** Starts the value of a {@link RecordKind#COMMAND} record. An entry and its continuations have the same head. */
    public static void writeHead(
            ByteWriter value, long timestampMicros, String principal, Command command, Result result) {
        writeOrigin(value, timestampMicros, principal);
        command.encode(value);
        result.encode(value);
    }

    /** Writes the part of the head that precedes the command and its result. */
    public static void writeOrigin(ByteWriter value, long timestampMicros, String principal) {
        RecordKind.COMMAND.writeTag(value).writeLong(timestampMicros).writeString(principal);
    }

    /** Completes the value after {@link #writeHead}, with one chunk of {@code changes}. */
    public static void writeTail(ByteWriter value, EncodedChanges changes, int chunkIndex, boolean continuation) {
        changes.writeChunk(chunkIndex, value);
        value.writeBoolean(continuation);
    }

    /** Advances {@code value} from the end of its tag to the command. */
    public static void skipOrigin(ByteReader value) {
        value.skip(Long.BYTES);
        value.skip(value.readVarInt(value.getRemaining()));
    }

    /** Decodes a record whose value directly follows its key. Returns null for a {@link RecordKind#CHAIN} record. */
    public static @Nullable HistoryEntry decode(
            long position, byte[] buffer, int keyOffset, int keyLength, int valueLength) {
        ByteReader value = new ByteReader(buffer, keyOffset + keyLength, valueLength);
        return switch (RecordKind.readTag(value)) {
            case FILL -> decodeFill(position, new ByteReader(buffer, keyOffset, keyLength + valueLength));
            case COMMAND -> decodeCommand(position, value);
            case CHAIN, CUT_ROOT, CHANGE_CHECKS, STAGED_PART, STAGED_BOOKING -> null;
        };
    }

    private static HistoryEntry decodeCommand(long position, ByteReader value) {
        long timestampMicros = value.readLong();
        String principal = value.readString();
        Command command = Command.decode(value);
        Result result = Result.decode(value);
        List<RowChange> changes = value.readList(RowChange::decode);
        if (command instanceof OpeningBatch batch) {
            // Only the own record of an applied batch has this type.
            changes = new OpeningChanges(batch.rows());
        }
        return new HistoryEntry(position, timestampMicros, principal, command, result, changes, value.readBoolean());
    }

    private static HistoryEntry decodeFill(long position, ByteReader record) {
        Fill fill = (Fill) CommandType.FILL.decodeBody(record);
        FillTrailer trailer = new FillTrailer().read(record);
        RowChange change = RowChange.ofExecution(
                fill.execution(), BigDecimal.valueOf(trailer.getUnscaledMultiplier(), trailer.getMultiplierScale()));
        long timestampMicros = FillStamp.getTimestampMicros(record.readLong());
        String principal = record.hasRemaining() ? record.readString() : "";
        return new HistoryEntry(
                position, timestampMicros, principal, fill, Result.ofApplied(position), List.of(change), false);
    }
}
