package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.time.LocalDate;

/**
 * The last booking of a trade date and source that a leader has answered as a duplicate. The log does not show duplicates, so
 * the leader logs this when they have another date than the source's previous booking.
 *
 * @param position that of the last logged command before the duplicate
 * @param term the leader's
 * @param sequenceNumber orders the duplicates of one term, from 1
 */
public record Resend(
        LocalDate tradeDate, int source, long position, long timestampMicros, long term, long sequenceNumber)
        implements Command {
    public Resend {
        Fields.checkDate("trade_date", tradeDate);
        Fields.checkRange("source", source, FillId.BACK_OFFICE_SOURCE, FillId.MAX_SOURCE);
    }

    @Override
    public CommandType getType() {
        return CommandType.RESEND;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        Fields.writeDate(writer, tradeDate);
        writer.writeShort(source).writeVarLong(position).writeLong(timestampMicros);
        writer.writeVarLong(term).writeVarLong(sequenceNumber);
    }

    public static Resend decodeBody(ByteReader reader) {
        return new Resend(
                Fields.readDate(reader),
                reader.readUnsignedShort(),
                reader.readVarLong(),
                reader.readLong(),
                reader.readVarLong(),
                reader.readVarLong());
    }
}
