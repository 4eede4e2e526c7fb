package io.ruthven.export;

import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Attributes;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.cut.AccountCursor;
import io.ruthven.protocol.cut.AccountEntry;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.IdIndex;
import io.ruthven.protocol.cut.RowBatch;
import io.ruthven.protocol.cut.RowSelection;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** Joins the selected rows of a cut with its accounts. Both ascend by account ID. */
final class CutRows extends RowSource {
    private static final AccountEntry PLACEHOLDER = new AccountEntry(new Account(1, "unread", ""), Attributes.NONE);

    private final Cut cut;
    private final RowSelection selection;

    /** Null if the selection has all instruments. */
    private final @Nullable IdIndex instrumentIndexes;

    CutRows(Cut cut, RowSelection selection) {
        this.cut = cut;
        this.selection = selection;
        instrumentIndexes = selection.includesAllInstruments()
                ? null
                : new IdIndex(
                        "instrument",
                        cut.decodeInstruments().stream()
                                .mapToInt(Instrument::id)
                                .toArray());
    }

    @Override
    long getMaxRowCount() {
        return cut.getLocalRowCount();
    }

    @Override
    ObjIntConsumer<RowBlock> openReader(boolean needsAccounts) {
        return new BlockReader(needsAccounts || !selection.includesAllRows())::readBlock;
    }

    private final class BlockReader {
        private final ObjIntConsumer<RowBatch> chunkDecoder = cut.openChunkDecoder();
        private final RowBatch chunk = new RowBatch();
        private final @Nullable AccountCursor accounts;
        private int nextChunkIndex;
        private int row;
        private AccountEntry account = PLACEHOLDER;
        private int accountId;
        private boolean includesAccount = true;

        BlockReader(boolean readsAccounts) {
            accounts = readsAccounts ? new AccountCursor(cut) : null;
        }

        void readBlock(RowBlock block, int maxRowCount) {
            for (; block.rows().getRowCount() < maxRowCount && hasRow(); row++) {
                if (accounts != null && chunk.getAccountId(row) != accountId) {
                    accountId = chunk.getAccountId(row);
                    includesAccount = selection.includesAccount(accounts.seekAccount(accountId));
                    account = accounts.getEntry();
                }
                if (includesAccount
                        && (instrumentIndexes == null
                                || selection.includesInstrument(
                                        instrumentIndexes.getIndex(chunk.getInstrumentId(row))))) {
                    block.addRow(
                            account,
                            chunk.getKey(row),
                            chunk.getQuantity(row),
                            chunk.getCashHigh(row),
                            chunk.getCashLow(row));
                }
            }
        }

        private boolean hasRow() {
            if (row == chunk.getRowCount() && nextChunkIndex < cut.getChunkCount()) {
                chunkDecoder.accept(chunk, nextChunkIndex++);
                row = 0;
            }
            return row < chunk.getRowCount();
        }
    }
}
