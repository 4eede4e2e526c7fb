package io.ruthven.server.sequencer.query;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.cut.RowBatch;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.PositionRow;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.rows.position.PositionSnapshot;
import io.ruthven.state.StateMachine;
import io.ruthven.state.catalog.ReferenceCatalog;
import io.ruthven.state.catalog.RowScales;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/** Answers {@link Query.Rows}. The sequencer only fixes the position; a worker selects the rows from a snapshot. */
final class RowScanner {
    private static final int SCAN_ROW_COUNT = 8192;

    private final Query.Rows query;
    private final ReferenceCatalog reference;
    private final ByteWriter answer = new ByteWriter();
    private int rowCount;

    private RowScanner(Query.Rows query, ReferenceCatalog reference) {
        this.query = query;
        this.reference = reference;
    }

    /** Called on the sequencer. The resulting encoder must run exactly once, on a worker. */
    static CompletableFuture<Supplier<byte[]>> captureRows(Query.Rows query, StateMachine state) {
        RowScanner scanner = new RowScanner(query, state.getReferenceData());
        return state.getPositions().takeSnapshot().thenApply(snapshot -> () -> scanner.encodeSnapshot(snapshot));
    }

    static void encodeRow(RowBatch rows, int row, ReferenceCatalog reference, ByteWriter writer) {
        RowScales scales = reference.getRowScales(rows.getInstrumentId(row));
        PositionRow.encode(
                writer,
                rows.getInstrumentId(row),
                rows.getQuantity(row),
                scales.quantityScale(),
                rows.getCashHigh(row),
                rows.getCashLow(row),
                scales.cashScale());
    }

    private byte[] encodeSnapshot(PositionSnapshot snapshot) {
        try (snapshot) {
            if (query.instrumentId() != 0 && !reference.hasInstrument(query.instrumentId())) {
                throw new RequestFailedException(
                        ErrorCode.NOT_FOUND, "instrument " + query.instrumentId() + " is not defined");
            }
            IntPredicate accountFilter = createAccountFilter();
            RowBatch rows = new RowBatch();
            for (long firstRow = 0; firstRow < snapshot.getRowCount(); firstRow += SCAN_ROW_COUNT) {
                rows.clear();
                snapshot.copyRows(firstRow, (int) Math.min(SCAN_ROW_COUNT, snapshot.getRowCount() - firstRow), rows);
                encodeMatchingRows(rows, accountFilter);
            }
            return answer.toByteArray();
        }
    }

    private IntPredicate createAccountFilter() {
        if (query.desk().isEmpty()) {
            return accountId -> true;
        }
        int[] accountIds = reference.getAccounts().stream()
                .filter(account -> account.desk().equalsIgnoreCase(query.desk()))
                .mapToInt(Account::id)
                .toArray();
        if (accountIds.length == 0) {
            throw new RequestFailedException(ErrorCode.NOT_FOUND, "no account has the desk '" + query.desk() + "'");
        }
        return accountId -> Arrays.binarySearch(accountIds, accountId) >= 0;
    }

    private void encodeMatchingRows(RowBatch rows, IntPredicate accountFilter) {
        for (int row = 0; row < rows.getRowCount(); row++) {
            if ((query.instrumentId() == 0 || query.instrumentId() == rows.getInstrumentId(row))
                    && accountFilter.test(rows.getAccountId(row))) {
                encodeRow(rows, row, reference, answer.writeVarLong(rows.getAccountId(row)));
                rowCount++;
            }
        }
        if (rowCount > Query.Rows.MAX_ROW_COUNT) {
            throw new RequestFailedException(
                    ErrorCode.FAILED_PRECONDITION,
                    "more than " + Query.Rows.MAX_ROW_COUNT + " rows match; take a cut instead");
        }
    }
}
