package io.ruthven.state.booking.context;

import io.ruthven.rows.position.Balance;
import io.ruthven.rows.position.DatedRows;
import io.ruthven.rows.position.PositionStore;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The only access of the rules to rows. Each method throws {@link MissingRowException} if this replica lacks one. */
public interface RowReader {
    /** Returns one row, or null if it does not exist. */
    @Nullable
    Balance findBalance(int accountId, int instrumentId);

    /** Does {@link PositionStore#findFirstTradeDate}. */
    int findFirstTradeDate(int accountId, int instrumentId);

    /** Returns the rows of an instrument, as batches in key order. */
    List<DatedRows> findInstrumentRows(int instrumentId);

    /** Does {@link #findInstrumentRows} on workers. Returns null instead of throwing {@link MissingRowException}. */
    @Nullable
    CompletableFuture<List<DatedRows>> readInstrumentRows(int instrumentId);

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

    /** Returns the reader of a replica whose rows are on shard servers. */
    static RowReader ofRemoteRows() {
        return new RowReader() {
            @Override
            public @Nullable Balance findBalance(int accountId, int instrumentId) {
                throw new MissingRowException(accountId, instrumentId);
            }

            @Override
            public int findFirstTradeDate(int accountId, int instrumentId) {
                throw new MissingRowException(accountId, instrumentId);
            }

            @Override
            public List<DatedRows> findInstrumentRows(int instrumentId) {
                throw new MissingRowException(MissingRowException.ALL_ACCOUNTS, instrumentId);
            }

            @Override
            public @Nullable CompletableFuture<List<DatedRows>> readInstrumentRows(int instrumentId) {
                return null;
            }
        };
    }
}
