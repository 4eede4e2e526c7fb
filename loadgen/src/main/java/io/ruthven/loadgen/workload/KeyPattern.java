package io.ruthven.loadgen.workload;

/** How a source distributes its fills over the rows of a book. */
public enum KeyPattern {
    /** One large fill for each row that has an opening balance, without retries. */
    OPENING_BALANCES,
    /** The main job: Zipf-distributed rows, and a few new ones. */
    ZIPF,
    HOT_ROW,
    HOT_ACCOUNT,
    /** Each fill goes to the next row without an opening balance. */
    NEW_ROWS
}
