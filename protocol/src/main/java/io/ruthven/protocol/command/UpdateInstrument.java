package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Defines an instrument or, if it exists, changes only its {@code statedFields}. */
public record UpdateInstrument(Instrument instrument, Set<Field> statedFields) implements Command {
    /** The declaration order is the bit order of the encoding. */
    public enum Field {
        SYMBOL,
        CURRENCY,
        MULTIPLIER,
        PRICE_SCALE,
        QUANTITY_SCALE
    }

    public UpdateInstrument {
        statedFields = Set.copyOf(statedFields);
    }

    /**
     * Returns the definition that results from updating {@code current}, which is null for a new instrument.
     *
     * @throws InvalidCommandException if the merged scales exceed the limit of the cash scale
     */
    public Instrument mergeInto(@Nullable Instrument current) {
        return current == null
                ? instrument
                : new Instrument(
                        instrument.id(),
                        selectSource(Field.SYMBOL, current).symbol(),
                        selectSource(Field.CURRENCY, current).currency(),
                        selectSource(Field.MULTIPLIER, current).multiplier(),
                        selectSource(Field.PRICE_SCALE, current).priceScale(),
                        selectSource(Field.QUANTITY_SCALE, current).quantityScale());
    }

    @Override
    public CommandType getType() {
        return CommandType.UPDATE_INSTRUMENT;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        instrument.encode(writer);
        Fields.writeFlags(writer, statedFields);
    }

    static UpdateInstrument decodeBody(ByteReader reader) {
        return new UpdateInstrument(Instrument.decode(reader), Fields.readFlags(reader, Field.values()));
    }

    private Instrument selectSource(Field field, Instrument current) {
        return statedFields.contains(field) ? instrument : current;
    }
}
