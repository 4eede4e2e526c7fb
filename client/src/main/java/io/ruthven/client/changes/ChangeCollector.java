package io.ruthven.client.changes;

import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Attributes;
import io.ruthven.protocol.cut.RowBatch;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.protocol.feed.ChangeSink;
import io.ruthven.protocol.history.RowChange;
import io.ruthven.protocol.number.Int128;
import io.ruthven.rows.slice.Slice;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;

/** Applies changes to {@code table}, and appends those of rows to {@code changes} as the change stream has them. */
record ChangeCollector(Slice table, List<RowChange> changes) implements ChangeSink {
    static RowChange convertAmounts(long key, int scales, long quantity, long cashHigh, long cashLow) {
        return new RowChange(
                RowKey.getAccountId(key),
                RowKey.getInstrumentId(key),
                BigDecimal.valueOf(quantity, ChangeSink.getQuantityScale(scales)),
                new Int128(cashHigh, cashLow).toBigDecimal(ChangeSink.getCashScale(scales)));
    }

    @Override
    public void addDelta(long key, int tradeDate, int scales, long quantity, long cashHigh, long cashLow) {
        table.addDelta(key, tradeDate, scales, quantity, cashHigh, cashLow);
        changes.add(convertAmounts(key, scales, quantity, cashHigh, cashLow));
    }

    @Override
    public void removeRow(long key) {
        RowBatch rows = new RowBatch();
        table.copyRows(key, key, rows);
        Integer scales = table.findScales(key);
        table.removeRow(key);
        RowChange last = convertAmounts(
                        key,
                        Objects.requireNonNull(scales),
                        rows.getQuantity(0),
                        rows.getCashHigh(0),
                        rows.getCashLow(0))
                .negate();
        changes.add(new RowChange(last.accountId(), last.instrumentId(), last.quantity(), last.cash(), true));
    }

    @Override
    public void clearOpening(long key, int epochDay) {
        table.clearOpening(key, epochDay);
    }

    @Override
    public void putAccount(Account account) {
        table.putAccount(account);
    }

    @Override
    public void setAttributes(int accountId, Attributes attributes) {
        table.setAttributes(accountId, attributes);
    }
}
