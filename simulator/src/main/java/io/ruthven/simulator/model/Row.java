package io.ruthven.simulator.model;

import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.RowCursor;
import io.ruthven.protocol.history.RowChange;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** A position, or an amount added to one. Equality is numeric. */
public record Row(int accountId, int instrumentId, BigDecimal quantity, BigDecimal cash) {
    static final Comparator<Row> KEY_ORDER =
            Comparator.comparingInt(Row::accountId).thenComparingInt(Row::instrumentId);

    public Row {
        quantity = quantity.stripTrailingZeros();
        cash = cash.stripTrailingZeros();
    }

    /** Returns the sum for each account and instrument, in that order. */
    public static List<Row> sumByKey(Collection<Row> rows, Collection<Row> changes) {
        Map<Row, Row> sums = new TreeMap<>(KEY_ORDER);
        rows.forEach(row -> sums.put(row, row));
        changes.forEach(change -> sums.merge(change, change, Row::add));
        return List.copyOf(sums.values());
    }

    /** Returns {@code rows} after the recorded {@code changes}, in key order. A removed row must be zero. */
    public static List<Row> applyChanges(Collection<Row> rows, List<RowChange> changes) {
        Map<Row, Row> sums = new TreeMap<>(KEY_ORDER);
        rows.forEach(row -> sums.put(row, row));
        for (RowChange change : changes) {
            Row amounts = new Row(change.accountId(), change.instrumentId(), change.quantity(), change.cash());
            Row sum = sums.merge(amounts, amounts, Row::add);
            if (change.removed() && sum.quantity.signum() == 0 && sum.cash.signum() == 0) {
                sums.remove(sum);
            }
        }
        return List.copyOf(sums.values());
    }

    Row negate() {
        return new Row(accountId, instrumentId, quantity.negate(), cash.negate());
    }

    private Row add(Row other) {
        return new Row(accountId, instrumentId, quantity.add(other.quantity), cash.add(other.cash));
    }

    public static List<Row> decodeRows(Cut cut) {
        Map<Integer, Instrument> instruments = new HashMap<>();
        cut.decodeInstruments().forEach(instrument -> instruments.put(instrument.id(), instrument));
        List<Row> rows = new ArrayList<>();
        for (RowCursor cursor = cut.openCursor(); cursor.advance(); ) {
            Instrument instrument = Objects.requireNonNull(instruments.get(cursor.getInstrumentId()));
            rows.add(new Row(
                    cursor.getAccountId(),
                    instrument.id(),
                    BigDecimal.valueOf(cursor.getQuantity(), instrument.quantityScale()),
                    new BigDecimal(cursor.getCash().toBigInteger(), instrument.getCashScale())));
        }
        return rows;
    }
}
