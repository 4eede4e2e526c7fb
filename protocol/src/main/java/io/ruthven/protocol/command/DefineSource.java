package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.time.LocalDate;
import org.jspecify.annotations.Nullable;

/**
 * States that {@code source} books from {@code firstDate} to {@code lastDate}, so that none of these dates closes before its
 * {@link FinishDate}. It replaces an earlier definition.
 *
 * @param lastDate null until the source is discontinued
 * @param isInDateOrder whether the source sends no date ahead of its backlog, so that a later date also finishes the earlier ones
 */
public record DefineSource(
        int source, LocalDate firstDate, @Nullable LocalDate lastDate, boolean isInDateOrder) implements Command {
    public DefineSource(int source, LocalDate firstDate, @Nullable LocalDate lastDate) {
        this(source, firstDate, lastDate, false);
    }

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
        writer.writeBoolean(isInDateOrder);
    }

    static DefineSource decodeBody(ByteReader reader) {
        return new DefineSource(
                reader.readUnsignedShort(),
                Fields.readDate(reader),
                reader.readBoolean() ? Fields.readDate(reader) : null,
                reader.readBoolean());
    }
}
