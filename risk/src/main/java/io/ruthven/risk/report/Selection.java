package io.ruthven.risk.report;

import io.ruthven.protocol.cut.RowSelection;
import io.ruthven.risk.book.AccountTable;
import java.util.BitSet;
import java.util.stream.IntStream;

/** A {@link RowSelection} for the indexes of an {@link AccountTable}. Immutable. */
final class Selection {
    final RowSelection rows;

    /** The indexes of the selected accounts, in order of ID. */
    final int[] accountIndexes;

    private final BitSet excludedAccounts = new BitSet();

    Selection(RowSelection rows, AccountTable accounts) {
        this.rows = rows;
        accountIndexes = IntStream.range(0, accounts.getCount())
                .filter(rows::includesAccount)
                .map(accounts::getIndexOfRank)
                .toArray();
        if (accountIndexes.length < accounts.getCount()) {
            excludedAccounts.set(0, accounts.getCount());
            IntStream.of(accountIndexes).forEach(excludedAccounts::clear);
        }
    }

    boolean includesAccount(int account) {
        return !excludedAccounts.get(account);
    }
}
