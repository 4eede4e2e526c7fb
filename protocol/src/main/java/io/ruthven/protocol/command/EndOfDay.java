package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.time.LocalDate;

/** Describes a pinned cut. {@code revision} counts from 1; {@code fillCount} is that of the date at the cut. */
public record EndOfDay(LocalDate tradeDate, int revision, long fillCount) {

    public void encode(ByteWriter writer) {
        Fields.writeDate(writer, tradeDate);
        writer.writeVarLong(revision);
        writer.writeVarLong(fillCount);
    }

    public static EndOfDay decode(ByteReader reader) {
        return new EndOfDay(Fields.readDate(reader), reader.readVarInt(Integer.MAX_VALUE), reader.readVarLong());
    }
}
