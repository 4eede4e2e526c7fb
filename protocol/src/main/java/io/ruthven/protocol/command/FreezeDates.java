package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.time.LocalDate;

/**
 * Stops bookings for the dates before {@code tradeDate}, so that an archive can catch up with a source that keeps
 * sending them. The dates keep their control totals and their history until {@link CloseDates}.
 *
 * @param confirmed as in {@link CloseDates}
 */
public record FreezeDates(LocalDate tradeDate, boolean confirmed) implements Command {
    public FreezeDates {
        Fields.checkDate("trade_date", tradeDate);
    }

    @Override
    public CommandType getType() {
        return CommandType.FREEZE_DATES;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        Fields.writeDate(writer, tradeDate);
        writer.writeBoolean(confirmed);
    }

    static FreezeDates decodeBody(ByteReader reader) {
        return new FreezeDates(Fields.readDate(reader), reader.readBoolean());
    }
}
