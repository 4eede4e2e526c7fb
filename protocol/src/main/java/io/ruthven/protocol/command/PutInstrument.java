package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;

/** Defines or redefines an instrument. */
public record PutInstrument(Instrument instrument) implements Command {

    @Override
    public CommandType getType() {
        return CommandType.PUT_INSTRUMENT;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        instrument.encode(writer);
    }

    static PutInstrument decodeBody(ByteReader reader) {
        return new PutInstrument(Instrument.decode(reader));
    }
}
