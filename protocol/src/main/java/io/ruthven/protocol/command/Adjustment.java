package io.ruthven.protocol.command;

import java.math.BigDecimal;

/** Adds {@code quantity} and {@code cash} to one row. */
public record Adjustment(
        FillId id, int accountId, int instrumentId, BigDecimal quantity, BigDecimal cash, String reason)
        implements RowBooking {

    public Adjustment {
        Fields.checkRowBooking(id, accountId, instrumentId, reason);
        quantity = Fields.normalizeDecimal("quantity", quantity);
        cash = Fields.normalizeCash("cash", cash);
    }

    @Override
    public void accept(Visitor visitor) {
        visitor.visitAdjustment(this);
    }

    @Override
    public CommandType getType() {
        return CommandType.ADJUSTMENT;
    }
}
