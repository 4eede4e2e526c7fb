package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.number.Decimals;
import java.math.BigDecimal;

/** Reference data of one instrument. Rows count quantity in units of 10^-{@code quantityScale}. */
public record Instrument(
        int id, String symbol, String currency, BigDecimal multiplier, int priceScale, int quantityScale) {
    public static final String DEFAULT_CURRENCY = "USD";
    public static final int DEFAULT_PRICE_SCALE = 9;
    public static final int DEFAULT_QUANTITY_SCALE = 0;

    /** Starts the symbol of each instrument that receives the cash of retired rows. */
    public static final String CASH_SYMBOL_PREFIX = "CASH.";

    public Instrument {
        Fields.checkId("id", id);
        Fields.checkName("symbol", symbol);
        Fields.checkCurrency("currency", currency);
        multiplier = Fields.normalizeDecimal("multiplier", multiplier);
        Fields.checkPositive("multiplier", multiplier);
        Fields.checkRange("price_scale", priceScale, 0, Decimals.MAX_SCALE);
        Fields.checkRange("quantity_scale", quantityScale, 0, Decimals.MAX_SCALE);
        int cashScale = priceScale + quantityScale + multiplier.scale();
        Fields.checkRange(
                "price_scale + quantity_scale + decimals of multiplier", cashScale, 0, Decimals.MAX_CASH_SCALE);
    }

    public Instrument(int id, String symbol, BigDecimal multiplier) {
        this(id, symbol, DEFAULT_CURRENCY, multiplier, DEFAULT_PRICE_SCALE, DEFAULT_QUANTITY_SCALE);
    }

    public InstrumentUnits getUnits() {
        return new InstrumentUnits(multiplier, priceScale, quantityScale);
    }

    public int getCashScale() {
        return getUnits().getCashScale();
    }

    /** Returns whether a row's integers mean the same under both definitions. */
    public boolean hasSameUnits(Instrument other) {
        return currency.equals(other.currency)
                && multiplier.compareTo(other.multiplier) == 0
                && priceScale == other.priceScale
                && quantityScale == other.quantityScale;
    }

    public void encode(ByteWriter writer) {
        writer.writeVarLong(id);
        writer.writeString(symbol);
        writer.writeString(currency);
        Decimals.writeDecimal(writer, multiplier);
        writer.writeVarLong(priceScale);
        writer.writeVarLong(quantityScale);
    }

    public static Instrument decode(ByteReader reader) {
        return Fields.decodeChecked(() -> new Instrument(
                reader.readVarInt(Integer.MAX_VALUE),
                reader.readString(),
                reader.readString(),
                Decimals.readDecimal(reader),
                reader.readVarInt(Integer.MAX_VALUE),
                reader.readVarInt(Integer.MAX_VALUE)));
    }
}
