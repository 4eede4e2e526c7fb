package io.ruthven.history.index;

/**
 * Describes the contents of one memtable after they were written.
 *
 * @param maxDates the latest trade date in each of the run's history blocks. Entries hold no date, so the index drops
 *     the entries of a block together, once that date is closed
 */
record Run(StoredRun stored, int[] maxDates) {
    /** The date of a block without a live key. */
    static final int NO_DATE = Integer.MIN_VALUE;
}
