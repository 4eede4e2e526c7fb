package io.ruthven.protocol.command;

import java.math.BigDecimal;

/** The fields of an {@link Instrument} that determine the arithmetic of its rows. */
public record InstrumentUnits(BigDecimal multiplier, int priceScale, int quantityScale) {
    /** Returns the scale of a row's cash, at which quantity x price x multiplier is always an integer. */
    public int getCashScale() {
        return quantityScale + priceScale + multiplier.scale();
    }
}
