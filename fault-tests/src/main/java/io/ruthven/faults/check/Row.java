package io.ruthven.faults.check;

import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A position, or a change to one. */
public record Row(int accountId, int instrumentId, BigDecimal quantity, BigDecimal cash) {
    /** Returns a text that is equal for two sequences exactly if their non-zero rows are numerically equal. */
    public static String formatRows(Stream<Row> rows) {
        return rows.filter(row -> !row.isZero()).map(Row::toString).collect(Collectors.joining(" "));
    }

    /** Returns a digest of {@link #formatRows}. */
    public static String digestRows(Stream<Row> rows) {
        return CutDecoder.computeDigest(formatRows(rows).getBytes(StandardCharsets.UTF_8));
    }

    /** Whether a row without quantity and cash exists depends on the arrival order, so the checker ignores it. */
    boolean isZero() {
        return quantity.signum() == 0 && cash.signum() == 0;
    }

    boolean hasSameAmounts(Row other) {
        return quantity.compareTo(other.quantity) == 0 && cash.compareTo(other.cash) == 0;
    }

    /** Returns a hash that is linear in the amounts, so a sum over changes does not depend on how they are netted. */
    long computeFingerprint() {
        SplittableRandom weights = new SplittableRandom((long) accountId << Integer.SIZE | instrumentId);
        return (weights.nextLong() | 1) * toUnits(quantity) + (weights.nextLong() | 1) * toUnits(cash);
    }

    /** Returns {@code amount} in units of the smallest scale, modulo 2^64. */
    private static long toUnits(BigDecimal amount) {
        return amount.setScale(Script.MAX_CASH_SCALE).unscaledValue().longValue();
    }

    Row addAmounts(Row change) {
        return new Row(accountId, instrumentId, quantity.add(change.quantity), cash.add(change.cash));
    }

    Row negateAmounts() {
        return new Row(accountId, instrumentId, quantity.negate(), cash.negate());
    }

    @Override
    public String toString() {
        return accountId + "/" + instrumentId + "="
                + quantity.stripTrailingZeros().toPlainString() + ","
                + cash.stripTrailingZeros().toPlainString();
    }
}
