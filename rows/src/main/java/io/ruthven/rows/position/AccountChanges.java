package io.ruthven.rows.position;

import io.ruthven.protocol.feed.ChangeSink;

/** The row changes of any number of accounts, in account order. Immutable and thread-safe. */
@FunctionalInterface
public interface AccountChanges {
    /** Returns a reader before the first account from {@code firstAccountId} on. */
    Reader openReader(int firstAccountId);

    /** One pass over the accounts. */
    interface Reader {
        /** Moves to the next account. Returns its ID, or 0 at the end. */
        int advanceAccount();

        /** Passes the deltas and removals of the current account to {@code sink}, at most once. */
        void readChanges(ChangeSink sink);
    }
}
