package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.time.LocalDate;

/** States that a defined source has no unsent booking of {@code tradeDate} or an earlier date. Its gateway may send it. */
public record FinishDate(int source, LocalDate tradeDate) implements Command {
    public FinishDate {
        Fields.checkRange("source", source, 1, FillId.MAX_SOURCE);
        Fields.checkDate("trade_date", tradeDate);
    }

    @Override
    public CommandType getType() {
        return CommandType.FINISH_DATE;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        Fields.writeDate(writer.writeShort(source), tradeDate);
    }

    static FinishDate decodeBody(ByteReader reader) {
        return new FinishDate(reader.readUnsignedShort(), Fields.readDate(reader));
    }
}
