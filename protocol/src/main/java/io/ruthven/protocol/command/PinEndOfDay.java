package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.time.LocalDate;

/**
 * Takes the pinned cut of {@code tradeDate}, which is also a checkpoint. If the date has one, the result is a
 * duplicate with the position of its latest revision.
 *
 * @param restate pins a new revision even if the date has one
 * @param confirmed accepts a date without fills, or one that would close more than one open date
 */
public record PinEndOfDay(
        LocalDate tradeDate,
        String requestId,
        String marksVersion,
        int formatVersion,
        boolean restate,
        boolean confirmed)
        implements Command {

    public PinEndOfDay {
        Fields.checkDate("trade_date", tradeDate);
        Fields.checkName("request_id", requestId);
        Fields.checkOptionalName("marks_version", marksVersion);
        Fields.checkRange("format_version", formatVersion, 0, Integer.MAX_VALUE);
    }

    @Override
    public CommandType getType() {
        return CommandType.PIN_END_OF_DAY;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        Fields.writeDate(writer, tradeDate);
        writer.writeString(requestId);
        writer.writeString(marksVersion);
        writer.writeVarLong(formatVersion);
        writer.writeBoolean(restate);
        writer.writeBoolean(confirmed);
    }

    static PinEndOfDay decodeBody(ByteReader reader) {
        return new PinEndOfDay(
                Fields.readDate(reader),
                reader.readString(),
                reader.readString(),
                reader.readVarInt(Integer.MAX_VALUE),
                reader.readBoolean(),
                reader.readBoolean());
    }
}
