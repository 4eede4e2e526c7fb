package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.number.Decimals;
import java.math.BigDecimal;

/** Moves {@code quantity} between two accounts at {@code price}, both sides at one log position. */
public record Transfer(
        FillId id,
        int fromAccountId,
        int toAccountId,
        int instrumentId,
        BigDecimal quantity,
        BigDecimal price,
        String reason)
        implements InstrumentBooking {

    public Transfer {
        Fields.checkBackOfficeSource(id);
        Fields.checkId("from_account_id", fromAccountId);
        Fields.checkId("to_account_id", toAccountId);
        Fields.checkId("instrument_id", instrumentId);
        quantity = Fields.normalizeDecimal("quantity", quantity);
        price = Fields.normalizeDecimal("price", price);
        Fields.checkReason(reason);
        if (fromAccountId == toAccountId) {
            throw new InvalidCommandException("from_account_id and to_account_id are both " + toAccountId);
        }
    }

    @Override
    public void accept(Visitor visitor) {
        visitor.visitTransfer(this);
    }

    @Override
    public CommandType getType() {
        return CommandType.TRANSFER;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        id.encode(writer);
        writer.writeVarLong(fromAccountId);
        writer.writeVarLong(toAccountId);
        writer.writeVarLong(instrumentId);
        Decimals.writeDecimal(writer, quantity);
        Decimals.writeDecimal(writer, price);
        writer.writeString(reason);
    }

    static Transfer decodeBody(ByteReader reader) {
        return new Transfer(
                FillId.decode(reader),
                reader.readVarInt(Integer.MAX_VALUE),
                reader.readVarInt(Integer.MAX_VALUE),
                reader.readVarInt(Integer.MAX_VALUE),
                Decimals.readDecimal(reader),
                Decimals.readDecimal(reader),
                reader.readString());
    }
}
