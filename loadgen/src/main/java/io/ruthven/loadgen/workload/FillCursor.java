package io.ruthven.loadgen.workload;

import java.util.function.Consumer;

/** A flyweight that computes any fill or amendment of a source from its sequence number, without allocation or history. */
public final class FillCursor {
    private static final int FILLS_PER_RETRY = 100;
    private static final int FILLS_PER_NEW_ROW = 5_000;
    private static final int ROUND_LOT = 100;

    /** A price differs from the mark by at most 2 to the power of minus this value: 1.6%, or 25% at the opening. */
    private static final int PRICE_RANGE_SHIFT = 6;

    private static final int OPENING_PRICE_RANGE_SHIFT = 2;

    private final FillSource source;
    private final Book book;
    private final long seed;
    private final int epochDay;
    private final boolean isCopy;
    private boolean isRepeat;
    private long originalSequence;
    private int row;
    private int instrumentIndex;
    private long quantity;
    private long price;
    private long amendedSequence = AmendmentMix.NO_ORIGINAL;
    private long removedQuantity;
    private long removedPrice;

    public FillCursor(FillSource source) {
        this(source, false);
    }

    private FillCursor(FillSource source, boolean isCopy) {
        this.isCopy = isCopy;
        this.source = source;
        book = source.book();
        epochDay = Math.toIntExact(source.tradeDate().toEpochDay());
        seed = book.getSourceSeed(source.id());
    }

    /** Returns a cursor for a gateway that repeats the fills of another. */
    public static FillCursor ofCopies(FillSource source) {
        return new FillCursor(source, true);
    }

    public void moveTo(long sequence) {
        boolean isOpening = source.keyPattern() == KeyPattern.OPENING_BALANCES;
        originalSequence = isOpening ? sequence : findOriginal(sequence);
        isRepeat = isCopy || originalSequence != sequence;
        amendedSequence = findAmendedSequence();
        row = chooseRow(RandomBits.getLong(seed + 1, isAmendment() ? amendedSequence : originalSequence));
        instrumentIndex = book.getInstrumentIndex(row);
        removedQuantity = 0;
        removedPrice = 0;
        if (isAmendment()) {
            chooseAmounts(amendedSequence, false);
            removedQuantity = quantity;
            removedPrice = price;
        }
        chooseAmounts(originalSequence, isOpening);
        if (isAmendment() && RandomBits.getLong(seed + 6, originalSequence) < 0) {
            quantity = 0;
        }
    }

    /** Moves to each opening balance that is not a fill, from {@code firstRow} to before {@code endRow}. */
    public void forEachBulkOpening(int firstRow, int endRow, Consumer<FillCursor> action) {
        for (int openingRow = firstRow; openingRow < endRow; openingRow++) {
            int rank = book.getRank(openingRow);
            if (rank >= book.getSize().getOpeningFillCount()
                    && rank < book.getSize().rowCount()) {
                moveTo(rank);
                action.accept(this);
            }
        }
    }

    /** The amendment of a retry's sequence number becomes a fill, so that no fill is amended twice. */
    private long findAmendedSequence() {
        long sequence = source.amendments().findAmendedSequence(seed + 5, originalSequence);
        return sequence == AmendmentMix.NO_ORIGINAL || findOriginal(sequence) == sequence
                ? sequence
                : AmendmentMix.NO_ORIGINAL;
    }

    private void chooseAmounts(long sequence, boolean isOpening) {
        AssetClass assetClass = AssetClass.fromInstrumentIndex(instrumentIndex);
        long quantityBits = RandomBits.getLong(seed + 2, sequence);
        long size = isOpening
                ? RandomBits.scaleLogUniform(quantityBits, 1, assetClass.maxOpeningQuantity)
                : chooseTradeSize(quantityBits, assetClass);
        quantity = size * (1 - 2 * (quantityBits & 1));

        long priceBits = RandomBits.getLong(seed + 3, sequence);
        price = choosePrice(priceBits, assetClass, isOpening ? OPENING_PRICE_RANGE_SHIFT : PRICE_RANGE_SHIFT);
    }

    /** Follows retries, each of a uniformly chosen earlier fill, back to a fill that is not a retry. */
    private long findOriginal(long sequence) {
        long candidate = sequence;
        long bits = RandomBits.getLong(seed, candidate);
        while (candidate > 0 && RandomBits.scaleToBound(bits << 40, FILLS_PER_RETRY) == 0) {
            candidate = RandomBits.scaleToBound(bits, candidate);
            bits = RandomBits.getLong(seed, candidate);
        }
        return candidate;
    }

    private int chooseRow(long bits) {
        int openingRowCount = book.getSize().rowCount();
        int newRowCount = book.getRowCapacity() - openingRowCount;
        return switch (source.keyPattern()) {
            case ZIPF ->
                RandomBits.scaleToBound(bits << 40, FILLS_PER_NEW_ROW) == 0
                        ? book.getRowOfRank(openingRowCount + RandomBits.scaleToBound(bits, newRowCount))
                        : book.sampleRow(bits);
            case OPENING_BALANCES -> book.getRowOfRank(originalSequence);
            case NEW_ROWS -> book.getRowOfRank(openingRowCount + originalSequence % newRowCount);
            case HOT_ROW -> book.getRowOfRank(0);
            case HOT_ACCOUNT -> (int) RandomBits.scaleToBound(bits, book.getFirstRow(1));
        };
    }

    /** Returns 1 to 128 units, mostly few. The unit is a round lot for half of the equity trades. */
    private static long chooseTradeSize(long bits, AssetClass assetClass) {
        long unitCount = 1 + ((bits >>> 57) >>> ((bits >>> 2) & 7));
        long roundLotFlag = assetClass == AssetClass.EQUITY ? (bits >>> 1) & 1 : 0;
        return unitCount * (1 + roundLotFlag * (ROUND_LOT - 1));
    }

    /** Returns a multiple of the tick size near the mark. One equity price in eight has a sub-penny part. */
    private long choosePrice(long bits, AssetClass assetClass, int rangeShift) {
        long markTicks = book.getMarkTicks(instrumentIndex);
        long maxDeviation = 1 + (markTicks >> rangeShift);
        long ticks = markTicks - maxDeviation + RandomBits.scaleToBound(bits, 2 * maxDeviation + 1);
        boolean isSubPenny = (bits & 7) == 0 && assetClass == AssetClass.EQUITY;
        return ticks * assetClass.tickSize
                + (isSubPenny ? RandomBits.scaleToBound(bits << 32, assetClass.tickSize) : 0);
    }

    public FillSource getSource() {
        return source;
    }

    /** Returns the sequence number at which this fill was first sent, which is lower than the current for a retry. */
    public long getOriginalSequence() {
        return originalSequence;
    }

    /** Returns whether this is a retry or a copy. */
    public boolean isRepeat() {
        return isRepeat;
    }

    public boolean isCopy() {
        return isCopy;
    }

    /** Returns the source in the fill's identity. An amendment has that of its fill. */
    public int getSourceId() {
        return source.id() + source.idFormat().getSourceOffset(isAmendment() ? amendedSequence : originalSequence);
    }

    public int getEpochDay() {
        return epochDay;
    }

    public int getRow() {
        return row;
    }

    public int getAccountId() {
        return book.getAccountId(book.getAccountIndex(row));
    }

    public int getInstrumentId() {
        return book.getInstrumentId(instrumentIndex);
    }

    /** Returns whether this is a cancel or a correction, which has the row of its fill. */
    public boolean isAmendment() {
        return amendedSequence != AmendmentMix.NO_ORIGINAL;
    }

    /** Returns the quantity of the amended fill, or 0 unless {@link #isAmendment}. */
    public long getRemovedQuantity() {
        return removedQuantity;
    }

    public long getRemovedPrice() {
        return removedPrice;
    }

    /** Does {@link #writeId} for the amended fill. */
    public int writeAmendedId(byte[] target) {
        return source.idFormat().writeId(seed + 4, amendedSequence, target);
    }

    /** Returns 0 for a cancel. */
    public long getQuantity() {
        return quantity;
    }

    /** Returns the price, with {@link Book#PRICE_SCALE} decimals. */
    public long getPrice() {
        return price;
    }

    /** Writes the ASCII fill ID to {@code target}, which has {@link IdFormat#MAX_LENGTH} bytes; returns its length. */
    public int writeId(byte[] target) {
        return source.idFormat().writeId(seed + 4, originalSequence, target);
    }
}
