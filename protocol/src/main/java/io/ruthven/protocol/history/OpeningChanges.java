package io.ruthven.protocol.history;

import io.ruthven.protocol.command.OpeningRows;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/** The changes of an applied opening batch, which its record holds only as the command's rows. Decoded at first use. */
final class OpeningChanges extends AbstractList<RowChange> implements RandomAccess {
    private final OpeningRows rows;
    private volatile @Nullable List<RowChange> decoded;

    OpeningChanges(OpeningRows rows) {
        this.rows = rows;
    }

    @Override
    public int size() {
        return rows.getRowCount();
    }

    @Override
    public RowChange get(int index) {
        List<RowChange> changes = decoded;
        if (changes == null) {
            changes = new ArrayList<>(size());
            for (OpeningRows.Cursor row = rows.openCursor(); row.advance(); ) {
                changes.add(RowChange.ofOpeningRow(row));
            }
            decoded = changes;
        }
        return changes.get(index);
    }

    boolean hasRow(int accountId, int instrumentId) {
        for (OpeningRows.Cursor row = rows.openCursor(); row.advance(); ) {
            if ((accountId == 0 || accountId == row.getAccountId())
                    && (instrumentId == 0 || instrumentId == row.getInstrumentId())) {
                return true;
            }
        }
        return false;
    }
}
