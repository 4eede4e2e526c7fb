package io.ruthven.protocol.cut;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Attributes;
import io.ruthven.protocol.command.Instrument;

/** An entry of {@link PieceSection#INSTRUMENTS}. */
public record InstrumentEntry(Instrument instrument, Attributes attributes) {
    public int getId() {
        return instrument.id();
    }

    public void encode(ByteWriter writer) {
        instrument.encode(writer);
        attributes.encode(writer);
    }

    public static InstrumentEntry decode(ByteReader reader) {
        return new InstrumentEntry(Instrument.decode(reader), Attributes.decode(reader));
    }
}
