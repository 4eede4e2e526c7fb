package io.ruthven.loadgen.workload;

/** Assigns each row of a {@link Book} its account and its instrument, so that the rows are in key order. */
interface RowLayout {
    /** Returns the first row of an account, or the number of rows if {@code accountIndex} is the account count. */
    int getFirstRow(int accountIndex);

    int getAccountIndex(int row);

    int getInstrumentIndex(int row);
}
