package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.time.LocalDate;
import org.jspecify.annotations.Nullable;

/**
 * States that {@code source} books from {@code firstDate} to {@code lastDate}, so that none of these dates closes before its
 * {@link FinishDate}. It replaces the dates of an earlier definition.
 *
 * @param lastDate null until the source is discontinued
 */
public record DefineSource(
        int source, LocalDate firstDate, @Nullable LocalDate lastDate) implements Command {
    public DefineSource {
        Fields.checkRange("source", source, 1, FillId.MAX_SOURCE);
        Fields.checkDate("first_date", firstDate);
        if (lastDate != null) {
            Fields.checkDate("last_date", lastDate);
        }
    }

    @Override
    public CommandType getType() {
        return CommandType.DEFINE_SOURCE;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        Fields.writeDate(writer.writeShort(source), firstDate);
        writer.writeBoolean(lastDate != null);
        if (lastDate != null) {
            Fields.writeDate(writer, lastDate);
        }
    }

    static DefineSource decodeBody(ByteReader reader) {
        return new DefineSource(
                reader.readUnsignedShort(),
                Fields.readDate(reader),
                reader.readBoolean() ? Fields.readDate(reader) : null);
    }
}
