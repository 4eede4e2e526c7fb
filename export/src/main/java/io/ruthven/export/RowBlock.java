package io.ruthven.export;

import io.ruthven.protocol.cut.AccountEntry;
import io.ruthven.protocol.cut.RowBatch;
import io.ruthven.protocol.cut.RowKey;
import java.util.ArrayList;
import java.util.List;

/** Consecutive rows of a {@link RowSource}, and in the same order their accounts. */
record RowBlock(RowBatch rows, List<AccountEntry> accounts) {
    RowBlock(int capacity) {
        this(new RowBatch(capacity), new ArrayList<>());
    }

    void addRow(AccountEntry account, long key, long quantity, long cashHigh, long cashLow) {
        int rowCount = rows.getRowCount();
        if (rowCount == 0 || rows.getAccountId(rowCount - 1) != RowKey.getAccountId(key)) {
            accounts.add(account);
        }
        rows.addRow(key, quantity, cashHigh, cashLow);
    }
}
