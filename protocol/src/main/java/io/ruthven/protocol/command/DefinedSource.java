package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.time.LocalDate;
import org.jspecify.annotations.Nullable;

/**
 * A source's definition and progress.
 *
 * @param finishedDate the latest date of a {@link FinishDate}, or null
 */
public record DefinedSource(
        DefineSource definition, @Nullable LocalDate finishedDate) {
    public boolean hasFinished(LocalDate tradeDate) {
        return finishedDate != null && !tradeDate.isAfter(finishedDate);
    }

    public void encode(ByteWriter writer) {
        definition.encodeBody(writer);
        writer.writeBoolean(finishedDate != null);
        if (finishedDate != null) {
            Fields.writeDate(writer, finishedDate);
        }
    }

    public static DefinedSource decode(ByteReader reader) {
        return Fields.decodeChecked(() -> new DefinedSource(
                DefineSource.decodeBody(reader), reader.readBoolean() ? Fields.readDate(reader) : null));
    }
}
