package io.ruthven.loadgen.workload;

import java.math.BigInteger;
import java.time.LocalDate;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The accounts, instruments, marks and position keys of a synthetic firm.
 *
 * <p>A <i>row</i> is the index of a possible key, in key order. A <i>rank</i> is the index of a key in order of
 * popularity. Ranks below {@link Size#rowCount} have an opening balance; the others, a quarter as many, are created by
 * fills during the run.
 */
public final class Book {
    /** The number of decimals in a generated price or mark. */
    public static final int PRICE_SCALE = 4;

    public static final LocalDate TRADE_DATE = LocalDate.of(2027, 1, 4);

    /** The ID of index i is a pseudorandom value in the (i + 1)-th range of this width, so IDs are sparse and sorted. */
    private static final int ID_SPACING = 64;

    /** Lets the books of all partitions have 67 million accounts together. */
    private static final int SELECTED_ID_SPACING = 32;

    private static final double INVERSE_GOLDEN_RATIO = 0.6180339887498949;

    /** How the rows are divided among accounts and instruments, and how they are loaded. */
    public enum Shape {
        /** Equal accounts and instruments. Each opening balance is a fill, which every peer can book. */
        EVEN,
        /** See {@link SkewedLayout}. All opening balances but one are loaded in bulk. */
        SKEWED
    }

    /** The dimensions of a book. */
    public record Size(int rowCount, int accountCount, int instrumentCount, Shape shape) {
        private static final int MAX_ROW_COUNT = 200_000_000;
        private static final int MAX_INSTRUMENT_COUNT = 10_000_000;

        public Size(int rowCount, int accountCount, int instrumentCount) {
            this(rowCount, accountCount, instrumentCount, Shape.EVEN);
        }

        public Size {
            if (accountCount < 1 || rowCount < accountCount || rowCount > MAX_ROW_COUNT) {
                throw new IllegalArgumentException("expected 1 <= accounts <= rows <= %d, found accounts=%d, rows=%d"
                        .formatted(MAX_ROW_COUNT, accountCount, rowCount));
            }
            int minInstrumentCount = EvenLayout.computeRowsPerAccount(rowCount, accountCount);
            if (instrumentCount < minInstrumentCount || instrumentCount > MAX_INSTRUMENT_COUNT) {
                throw new IllegalArgumentException("rows=%d in accounts=%d require %d to %d instruments, found %d"
                        .formatted(rowCount, accountCount, minInstrumentCount, MAX_INSTRUMENT_COUNT, instrumentCount));
            }
        }

        /** Returns the number of ranks whose opening balance is a fill. */
        public int getOpeningFillCount() {
            return shape == Shape.EVEN ? rowCount : 1;
        }
    }

    private final long seed;
    private final Size size;
    private final int firstAccountIndex;
    private final RowLayout layout;
    private final int rowCapacity;
    private final long rankStride;
    private final long inverseRankStride;
    private final int[] markTicks;
    private final ZipfSampler rankSampler;
    private int @Nullable [] selectedAccountIds;

    public Book(long seed, Size size) {
        this(seed, size, Partition.SINGLE);
    }

    /** Books with equal seeds and sizes and different partitions share their instruments but no account. */
    public Book(long seed, Size size, Partition partition) {
        this.seed = RandomBits.getLong(seed, 0);
        this.size = size;
        firstAccountIndex = partition.index() * size.accountCount();
        layout = size.shape() == Shape.EVEN
                ? new EvenLayout(this.seed + 2, size)
                : new SkewedLayout(this.seed + 2, size, partition);
        rowCapacity = layout.getFirstRow(size.accountCount());
        rankStride = findCoprimeStride(rowCapacity);
        inverseRankStride = BigInteger.valueOf(rankStride)
                .modInverse(BigInteger.valueOf(rowCapacity))
                .longValue();
        rankSampler = new ZipfSampler(size.rowCount());
        markTicks = new int[size.instrumentCount()];
        for (int index = 0; index < markTicks.length; index++) {
            AssetClass assetClass = AssetClass.fromInstrumentIndex(index);
            long bits = RandomBits.getLong(this.seed + 1, index);
            long mark = RandomBits.scaleLogUniform(bits, assetClass.minPrice, assetClass.maxPrice);
            markTicks[index] = (int) (mark / assetClass.tickSize);
        }
    }

    /** Creates a book whose accounts are the first that satisfy {@code accountFilter}, in a sequence that depends on the seed. */
    public Book(long seed, Size size, Partition partition, IntPredicate accountFilter) {
        this(seed, size, partition);
        selectedAccountIds = IntStream.iterate(0, index -> index + 1)
                .map(index -> computeId(this.seed + 3, index, SELECTED_ID_SPACING))
                .filter(accountFilter)
                .limit(size.accountCount())
                .toArray();
    }

    static long findCoprimeStride(int modulus) {
        long stride = (long) (modulus * INVERSE_GOLDEN_RATIO);
        while (!BigInteger.valueOf(stride).gcd(BigInteger.valueOf(modulus)).equals(BigInteger.ONE)) {
            stride++;
        }
        return stride;
    }

    public Size getSize() {
        return size;
    }

    public int getRowCapacity() {
        return rowCapacity;
    }

    /** Returns the first row of an account. Its rows end at the first row of {@code accountIndex + 1}. */
    public int getFirstRow(int accountIndex) {
        return layout.getFirstRow(accountIndex);
    }

    public int getAccountIndex(int row) {
        return layout.getAccountIndex(row);
    }

    public int getInstrumentIndex(int row) {
        return layout.getInstrumentIndex(row);
    }

    public int getAccountId(int accountIndex) {
        return selectedAccountIds != null
                ? selectedAccountIds[accountIndex]
                : computeId(seed + 3, firstAccountIndex + accountIndex, ID_SPACING);
    }

    public int getInstrumentId(int instrumentIndex) {
        return computeId(seed + 4, instrumentIndex, ID_SPACING);
    }

    private static int computeId(long streamSeed, int index, int spacing) {
        int offset = (int) RandomBits.scaleToBound(RandomBits.getLong(streamSeed, index), spacing);
        return Math.multiplyExact(index + 1, spacing) + offset;
    }

    public String getSymbol(int instrumentIndex) {
        return AssetClass.fromInstrumentIndex(instrumentIndex).name().substring(0, 3) + instrumentIndex;
    }

    public int getMultiplier(int instrumentIndex) {
        return AssetClass.fromInstrumentIndex(instrumentIndex).multiplier;
    }

    /** Returns the frozen mark, with {@link #PRICE_SCALE} decimals. */
    public long getMark(int instrumentIndex) {
        return getMarkTicks(instrumentIndex) * AssetClass.fromInstrumentIndex(instrumentIndex).tickSize;
    }

    /** Returns a Zipf-distributed row among those with an opening balance, for 64 uniformly random bits. */
    public int sampleRow(long bits) {
        return getRowOfRank(rankSampler.sampleRank(bits));
    }

    /** Returns the rank of {@code row}, which is also its sequence number in {@link KeyPattern#OPENING_BALANCES}. */
    public int getRank(int row) {
        return Math.floorMod(row * inverseRankStride - 1, rowCapacity);
    }

    int getRowOfRank(long rank) {
        return (int) ((rank + 1) * rankStride % rowCapacity);
    }

    long getMarkTicks(int instrumentIndex) {
        return markTicks[instrumentIndex];
    }

    long getSourceSeed(int source) {
        return RandomBits.getLong(seed + 5, source);
    }
}
