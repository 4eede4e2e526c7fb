package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.time.LocalDate;

/**
 * Gives {@code tradeDate} the {@code recipe}, unless {@code source} has a recipe or a booking of that date. A date's recipe never
 * changes, so every gateway of the source that reads it after this command builds the same IDs.
 *
 * @param earlierRecipe that of the bookings that precede the source's first recipe. A cluster that began with version 4 rejects the
 *     command if any date would get a recipe with aliases
 */
public record BindIdRecipe(int source, LocalDate tradeDate, IdRecipe recipe, IdRecipe earlierRecipe)
        implements Command {
    public BindIdRecipe {
        Fields.checkRange("source", source, 1, FillId.MAX_SOURCE);
        Fields.checkDate("trade_date", tradeDate);
    }

    @Override
    public CommandType getType() {
        return CommandType.BIND_ID_RECIPE;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        Fields.writeDate(writer.writeShort(source), tradeDate);
        recipe.encode(writer);
        earlierRecipe.encode(writer);
    }

    static BindIdRecipe decodeBody(ByteReader reader) {
        return new BindIdRecipe(
                reader.readUnsignedShort(), Fields.readDate(reader), IdRecipe.decode(reader), IdRecipe.decode(reader));
    }
}
