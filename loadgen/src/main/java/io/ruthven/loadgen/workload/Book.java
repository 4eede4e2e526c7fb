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

    /** The dimensions of a book. */
    public record Size(int rowCount, int accountCount, int instrumentCount) {
        private static final int MAX_ROW_COUNT = 200_000_000;
        private static final int MAX_INSTRUMENT_COUNT = 10_000_000;

        public Size {
            if (accountCount < 1 || rowCount < accountCount || rowCount > MAX_ROW_COUNT) {
                throw new IllegalArgumentException("expected 1 <= accounts <= rows <= %d, found accounts=%d, rows=%d"
                        .formatted(MAX_ROW_COUNT, accountCount, rowCount));
            }
            int minInstrumentCount = computeRowsPerAccount(rowCount, accountCount);
            if (instrumentCount < minInstrumentCount || instrumentCount > MAX_INSTRUMENT_COUNT) {
                throw new IllegalArgumentException("rows=%d in accounts=%d require %d to %d instruments, found %d"
                        .formatted(rowCount, accountCount, minInstrumentCount, MAX_INSTRUMENT_COUNT, instrumentCount));
            }
        }
    }

    private final long seed;
    private final Size size;
    private final int firstAccountIndex;
    private final int rowsPerAccount;
    private final int rowCapacity;
    private final long rankStride;
    private final int[] markTicks;
    private final ZipfSampler rankSampler;
    private int @Nullable [] selectedAccountIds;

    /** Books with equal seeds and sizes and different partition indexes share their instruments but no account. */
    public Book(long seed, Size size, int partitionIndex) {
        this.seed = RandomBits.getLong(seed, 0);
        this.size = size;
        firstAccountIndex = partitionIndex * size.accountCount();
        rowsPerAccount = computeRowsPerAccount(size.rowCount(), size.accountCount());
        rowCapacity = rowsPerAccount * size.accountCount();
        rankStride = findCoprimeStride(rowCapacity);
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
    public Book(long seed, Size size, IntPredicate accountFilter) {
        this(seed, size, 0);
        selectedAccountIds = IntStream.iterate(0, index -> index + 1)
                .map(index -> computeId(this.seed + 3, index, SELECTED_ID_SPACING))
                .filter(accountFilter)
                .limit(size.accountCount())
                .toArray();
    }

    private static int computeRowsPerAccount(int rowCount, int accountCount) {
        return (rowCount + rowCount / 4) / accountCount + 1;
    }

    private static long findCoprimeStride(int modulus) {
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
        return accountIndex * rowsPerAccount;
    }

    public int getAccountIndex(int row) {
        return row / rowsPerAccount;
    }

    /** Draws the k-th row of an account from the k-th stratum of the instruments, so that rows are in key order. */
    public int getInstrumentIndex(int row) {
        int stratumWidth = size.instrumentCount() / rowsPerAccount;
        int offset = (int) RandomBits.scaleToBound(RandomBits.getLong(seed + 2, row), stratumWidth);
        return row % rowsPerAccount * stratumWidth + offset;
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
