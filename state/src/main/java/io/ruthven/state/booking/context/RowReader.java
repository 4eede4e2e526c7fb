package io.ruthven.state.booking.context;

import io.ruthven.rows.position.Balance;
import io.ruthven.rows.position.DatedRows;
import io.ruthven.rows.position.PositionStore;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The only access of the rules to rows. A result that depends on them must not take effect before {@link #requireReadRows}. */
public interface RowReader {
    /** Returns one row, or null if it does not exist. */
    @Nullable
    Balance findBalance(int accountId, int instrumentId);

    /** Does {@link PositionStore#findFirstTradeDate}. */
    int findFirstTradeDate(int accountId, int instrumentId);

    /** Returns the rows of an instrument, as batches in key order, or throws {@link MissingRowException}. */
    List<DatedRows> findInstrumentRows(int instrumentId);

    /** Does {@link #findInstrumentRows} on workers. Returns null instead of throwing {@link MissingRowException}. */
    @Nullable
    CompletableFuture<List<DatedRows>> readInstrumentRows(int instrumentId);

    /** Throws {@link MissingRowException} if a single row has read as absent only because this replica lacks it. */
    default void requireReadRows() {}

    /** Returns the reader of a replica that holds every row. */
    static RowReader ofLocalRows(PositionStore positions) {
        return new RowReader() {
            @Override
            public @Nullable Balance findBalance(int accountId, int instrumentId) {
                return positions.findBalance(accountId, instrumentId);
            }

            @Override
            public int findFirstTradeDate(int accountId, int instrumentId) {
                return positions.findFirstTradeDate(accountId, instrumentId);
            }

            @Override
            public List<DatedRows> findInstrumentRows(int instrumentId) {
                return positions.findInstrumentRows(instrumentId);
            }

            @Override
            public CompletableFuture<List<DatedRows>> readInstrumentRows(int instrumentId) {
                return positions.readInstrumentRows(instrumentId);
            }
        };
    }
}
