package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.number.Decimals;
import java.math.BigDecimal;

/** One unit of {@code fromCurrency} is worth {@code rate} units of {@code toCurrency}. */
public record ExchangeRate(String fromCurrency, String toCurrency, BigDecimal rate) {

    public ExchangeRate {
        Fields.checkCurrency("from_currency", fromCurrency);
        Fields.checkCurrency("to_currency", toCurrency);
        rate = Fields.normalizeDecimal("rate", rate);
        Fields.checkPositive("rate", rate);
    }

    public void encode(ByteWriter writer) {
        writer.writeString(fromCurrency);
        writer.writeString(toCurrency);
        Decimals.writeDecimal(writer, rate);
    }

    public static ExchangeRate decode(ByteReader reader) {
        return Fields.decodeChecked(
                () -> new ExchangeRate(reader.readString(), reader.readString(), Decimals.readDecimal(reader)));
    }
}
