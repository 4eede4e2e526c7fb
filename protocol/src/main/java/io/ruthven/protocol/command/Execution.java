package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.number.Decimals;
import java.math.BigDecimal;

/**
 * The contents of a fill or correction. {@code quantity} is negative for a sale.
 *
 * @param timeMicros the venue's execution time in microseconds since the epoch, or 0 if unknown
 */
public record Execution(int accountId, int instrumentId, BigDecimal quantity, BigDecimal price, long timeMicros) {
    public Execution {
        Fields.checkId("account_id", accountId);
        Fields.checkId("instrument_id", instrumentId);
        quantity = Fields.normalizeDecimal("quantity", quantity);
        price = Fields.normalizeDecimal("price", price);
    }

    /** Compares everything but the time, which two gateways may report differently for one fill. */
    public boolean hasSameTerms(Execution other) {
        return accountId == other.accountId
                && instrumentId == other.instrumentId
                && quantity.compareTo(other.quantity) == 0
                && price.compareTo(other.price) == 0;
    }

    void encode(ByteWriter writer, FillId id) {
        FillEncoder.writeTerms(
                writer,
                accountId,
                instrumentId,
                Decimals.getUnscaledLong(quantity),
                quantity.scale(),
                Decimals.getUnscaledLong(price),
                price.scale());
        FillEncoder.writeTime(writer, id.getEpochDay(), timeMicros);
    }

    static Execution decode(ByteReader reader, FillId id) {
        FillView view = new FillView();
        view.readExecution(reader);
        return view.toExecution(id.getEpochDay());
    }
}
