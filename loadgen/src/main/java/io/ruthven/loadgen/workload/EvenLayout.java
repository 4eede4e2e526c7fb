package io.ruthven.loadgen.workload;

/** Gives every account the same number of rows, and every instrument about the same number of holders. */
final class EvenLayout implements RowLayout {
    private final long seed;
    private final int rowsPerAccount;
    private final int stratumWidth;

    EvenLayout(long seed, Book.Size size) {
        this.seed = seed;
        rowsPerAccount = computeRowsPerAccount(size.rowCount(), size.accountCount());
        stratumWidth = size.instrumentCount() / rowsPerAccount;
    }

    static int computeRowsPerAccount(int rowCount, int accountCount) {
        return (rowCount + rowCount / 4) / accountCount + 1;
    }

    @Override
    public int getFirstRow(int accountIndex) {
        return accountIndex * rowsPerAccount;
    }

    @Override
    public int getAccountIndex(int row) {
        return row / rowsPerAccount;
    }

    /** Draws the k-th row of an account from the k-th stratum of the instruments. */
    @Override
    public int getInstrumentIndex(int row) {
        int offset = (int) RandomBits.scaleToBound(RandomBits.getLong(seed, row), stratumWidth);
        return row % rowsPerAccount * stratumWidth + offset;
    }
}
