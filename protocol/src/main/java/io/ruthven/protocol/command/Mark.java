package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.number.Decimals;
import java.math.BigDecimal;

/** The valuation price of an instrument. It may have more decimals than the instrument's price scale. */
public record Mark(int instrumentId, BigDecimal price) {

    public Mark {
        Fields.checkId("instrument_id", instrumentId);
        price = Fields.normalizeDecimal("price", price);
    }

    public void encode(ByteWriter writer) {
        writer.writeVarLong(instrumentId);
        Decimals.writeDecimal(writer, price);
    }

    public static Mark decode(ByteReader reader) {
        return Fields.decodeChecked(() -> new Mark(reader.readVarInt(Integer.MAX_VALUE), Decimals.readDecimal(reader)));
    }
}
