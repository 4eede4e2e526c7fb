package io.ruthven.risk.valuation;

import java.math.BigDecimal;

/** The exact profit and exposure of a set of rows, which can change. Instruments are indexes of the {@link UnitValues}. */
public final class RowSums {
    static final int WORD_COUNT = 6;
    private static final int ENTRIES_PER_BLOCK = 256;

    private final ExactFactors quantityValues;
    private final ExactFactors cashValues;
    private final ExactFactors.Sum cash;

    /** Indexing by sign avoids a branch that would be mispredicted on every other row. */
    private final ExactFactors.Sum[] exposuresBySign;

    public RowSums(UnitValues values) {
        quantityValues = values.quantityValues;
        cashValues = values.cashValues;
        cash = cashValues.startSum();
        exposuresBySign = new ExactFactors.Sum[] {quantityValues.startSum(), quantityValues.startSum()};
    }

    public void addRow(int instrument, long quantity, long cashHigh, long cashLow) {
        addRow(
                instrument,
                quantity,
                cashHigh,
                cashLow,
                quantityValues.getCompact(instrument),
                cashValues.getCompact(instrument));
    }

    /** Does the same without a lookup. The last two arguments are the instrument's words in the {@link UnitValues}. */
    public void addRow(int instrument, long quantity, long cashHigh, long cashLow, long quantityWord, long cashWord) {
        cash.addProduct(cashHigh, cashLow, instrument, cashWord);
        selectExposure(instrument, quantity, quantityWord).addProduct(quantity, instrument, quantityWord);
    }

    /** Changes the sum of an instrument's long or short quantities. */
    public void addQuantity(int instrument, boolean isShort, long change, long quantityWord) {
        selectExposure(instrument, isShort ? -1 : 1, quantityWord).addProduct(change, instrument, quantityWord);
    }

    /** Does {@link #addQuantity} for {@code count} entries. A key is twice the instrument, plus 1 for its short quantities. */
    public void addQuantities(int[] keys, long[] changes, int count) {
        long[] words = new long[Math.min(count, ENTRIES_PER_BLOCK)];
        for (int start = 0; start < count; start += words.length) {
            int length = Math.min(words.length, count - start);
            // A loop without other work overlaps the cache misses.
            for (int slot = 0; slot < length; slot++) {
                words[slot] = quantityValues.getCompact(keys[start + slot] >>> 1);
            }
            for (int slot = 0; slot < length; slot++) {
                int key = keys[start + slot];
                selectExposure(key >>> 1, -(key & 1), words[slot])
                        .addProduct(changes[start + slot], key >>> 1, words[slot]);
            }
        }
    }

    /** Undoes {@link #addRow}. */
    public void removeRow(int instrument, long quantity, long cashHigh, long cashLow) {
        cash.subtractProduct(cashHigh, cashLow, instrument);
        selectExposure(instrument, quantity, quantityValues.getCompact(instrument))
                .subtractProduct(quantity >> 63, quantity, instrument);
    }

    /** {@code other} has the same unit values. */
    public void addSums(RowSums other) {
        cash.addSum(other.cash);
        exposuresBySign[0].addSum(other.exposuresBySign[0]);
        exposuresBySign[1].addSum(other.exposuresBySign[1]);
    }

    public void clear() {
        cash.clear();
        exposuresBySign[0].clear();
        exposuresBySign[1].clear();
    }

    public BigDecimal computeProfit() {
        return computeNetExposure().add(cash.toBigDecimal());
    }

    public BigDecimal computeNetExposure() {
        return exposuresBySign[0].toBigDecimal().add(exposuresBySign[1].toBigDecimal());
    }

    public BigDecimal computeGrossExposure() {
        return exposuresBySign[0].toBigDecimal().subtract(exposuresBySign[1].toBigDecimal());
    }

    /** Like the other estimates, it has a relative error below 2^-50, or is NaN. It allocates nothing. */
    public double estimateCash() {
        return cash.estimateSum();
    }

    public double estimatePositiveExposure() {
        return exposuresBySign[0].estimateSum();
    }

    public double estimateNegativeExposure() {
        return exposuresBySign[1].estimateSum();
    }

    /** Writes {@link #WORD_COUNT} words, and returns whether they are the whole value. */
    boolean storeWords(long[] words, int offset) {
        return cash.storeWords(words, offset)
                && exposuresBySign[0].storeWords(words, offset + 2)
                && exposuresBySign[1].storeWords(words, offset + 4);
    }

    void loadWords(long[] words, int offset) {
        cash.loadWords(words, offset);
        exposuresBySign[0].loadWords(words, offset + 2);
        exposuresBySign[1].loadWords(words, offset + 4);
    }

    private ExactFactors.Sum selectExposure(int instrument, long quantity, long quantityWord) {
        return exposuresBySign[(int) ((quantity ^ quantityValues.getSign(instrument, quantityWord)) >>> 63)];
    }
}
