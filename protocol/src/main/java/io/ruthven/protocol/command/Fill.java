package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.math.BigDecimal;

/** Adds its quantity to one row and subtracts quantity x price x multiplier from the row's cash. */
public record Fill(FillId id, Execution execution) implements Trade {
    public Fill {
        Fields.checkVenueSource(id.source());
    }

    /** Creates a fill without an execution time. */
    public static Fill of(FillId id, int accountId, int instrumentId, BigDecimal quantity, BigDecimal price) {
        return new Fill(id, new Execution(accountId, instrumentId, quantity, price, 0));
    }

    @Override
    public void accept(Visitor visitor) {
        visitor.visitFill(this);
    }

    @Override
    public CommandType getType() {
        return CommandType.FILL;
    }

    @Override
    public boolean hasSameContents(Booking other) {
        return other instanceof Fill fill && id.equals(fill.id) && execution.hasSameTerms(fill.execution);
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        id.encode(writer);
        execution.encode(writer, id);
    }

    static Fill decodeBody(ByteReader reader) {
        FillId id = FillId.decode(reader);
        return new Fill(id, Execution.decode(reader, id));
    }
}
