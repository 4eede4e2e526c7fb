package io.ruthven.loadgen.workload;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * The rows of a clearing house. With ten rows per account on average, the median account has 3. The largest holds half
 * of all instruments, and the most popular instrument is in 14% of the accounts.
 */
final class SkewedLayout implements RowLayout {
    /** The standard deviation of the logarithm of an account's row count. */
    private static final double LOG_SIZE_DEVIATION = 1.55;

    /** An instrument's popularity is inversely proportional to its rank plus this value. */
    private static final double POPULARITY_OFFSET = 3.5;

    /** The k-th largest account of all partitions has 1 / k of the rows of the largest, up to this k. */
    private static final int LARGE_ACCOUNT_COUNT = 32;

    private final int[] firstRows;
    private final int[] accountIndexes;
    private final int[] instrumentIndexes;

    SkewedLayout(long seed, Book.Size size, Partition partition) {
        firstRows = drawFirstRows(new SplittableRandom(RandomBits.getLong(seed, partition.index())), size, partition);
        accountIndexes = new int[firstRows[size.accountCount()]];
        instrumentIndexes = new int[accountIndexes.length];
        long instrumentStride = Book.findCoprimeStride(size.instrumentCount());
        long rowSeed = RandomBits.getLong(~seed, partition.index());
        IntStream.range(0, size.accountCount())
                .parallel()
                .forEach(accountIndex -> drawRows(rowSeed, accountIndex, size.instrumentCount(), instrumentStride));
    }

    private static int[] drawFirstRows(SplittableRandom random, Book.Size size, Partition partition) {
        int accountCount = size.accountCount();
        double meanRowCount = 1.25 * size.rowCount() / accountCount;
        int maxRowCount = Math.max(1, size.instrumentCount() * 5 / 8);
        int[] rowCounts = new int[accountCount];
        Arrays.setAll(rowCounts, index -> {
            double factor = StrictMath.exp(LOG_SIZE_DEVIATION * (random.nextGaussian() - LOG_SIZE_DEVIATION / 2));
            return (int) Math.max(1, Math.min(maxRowCount, Math.round(meanRowCount * factor)));
        });
        for (int rank = partition.index() + 1; rank <= LARGE_ACCOUNT_COUNT; rank += partition.count()) {
            int index = random.nextInt(accountCount);
            rowCounts[index] = Math.max(rowCounts[index], maxRowCount / rank);
        }
        int[] firstRows = new int[accountCount + 1];
        for (int index = 0; index < accountCount; index++) {
            firstRows[index + 1] = Math.addExact(firstRows[index], rowCounts[index]);
        }
        if (firstRows[accountCount] <= size.rowCount()) {
            throw new IllegalArgumentException("rows=%d do not fit in accounts=%d of skewed sizes and instruments=%d"
                    .formatted(size.rowCount(), accountCount, size.instrumentCount()));
        }
        return firstRows;
    }

    /** Draws distinct popularity ranks, one from each stratum of equal probability, and scatters them over the IDs. */
    private void drawRows(long seed, int accountIndex, int instrumentCount, long instrumentStride) {
        int firstRow = firstRows[accountIndex];
        int endRow = firstRows[accountIndex + 1];
        double logRange = StrictMath.log1p(instrumentCount / POPULARITY_OFFSET);
        int rank = -1;
        for (int row = firstRow; row < endRow; row++) {
            double quantile = (row - firstRow + (RandomBits.getLong(seed, row) >>> 11) * 0x1p-53) / (endRow - firstRow);
            int drawnRank = (int) (POPULARITY_OFFSET * StrictMath.expm1(quantile * logRange));
            rank = Math.min(Math.max(rank + 1, drawnRank), instrumentCount - (endRow - row));
            accountIndexes[row] = accountIndex;
            instrumentIndexes[row] = (int) (rank * instrumentStride % instrumentCount);
        }
        Arrays.sort(instrumentIndexes, firstRow, endRow);
    }

    @Override
    public int getFirstRow(int accountIndex) {
        return firstRows[accountIndex];
    }

    @Override
    public int getAccountIndex(int row) {
        return accountIndexes[row];
    }

    @Override
    public int getInstrumentIndex(int row) {
        return instrumentIndexes[row];
    }
}
