package io.ruthven.protocol.command;

import java.math.BigDecimal;

/** Adds the balance that a row had before the trade date of {@code id}, unless the row already carries one. */
public record OpeningPosition(
        FillId id, int accountId, int instrumentId, BigDecimal quantity, BigDecimal cash, String reason)
        implements RowBooking, OpeningBooking {

    public OpeningPosition {
        Fields.checkRowBooking(id, accountId, instrumentId, reason);
        quantity = Fields.normalizeDecimal("quantity", quantity);
        cash = Fields.normalizeCash("cash", cash);
    }

    @Override
    public void accept(Visitor visitor) {
        visitor.visitOpeningPosition(this);
    }

    @Override
    public CommandType getType() {
        return CommandType.OPENING_POSITION;
    }
}
