package io.ruthven.state.catalog;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.protocol.slice.Slices;
import java.util.Arrays;

/**
 * The highest row key that each bucket has ever had. A row above it does not exist, so an ascending first load reads no
 * row. It decides whether a command waits for rows, so checkpoints include it.
 */
public final class HighestKeys {
    private final long[] keys = new long[Slices.BUCKET_COUNT];

    /** Must accompany every change that may create the row. */
    public void includeKey(int accountId, int instrumentId) {
        int bucket = Slices.getBucket(accountId);
        keys[bucket] = Math.max(keys[bucket], RowKey.pack(accountId, instrumentId));
    }

    /** Makes every row of the accounts up to {@code maxAccountId} count as one that may exist. */
    public void includeAccounts(int maxAccountId) {
        Arrays.setAll(keys, bucket -> Math.max(keys[bucket], RowKey.pack(maxAccountId, Integer.MAX_VALUE)));
    }

    /** Returns false if the row has never existed. */
    public boolean mayHaveRow(int accountId, int instrumentId) {
        return RowKey.pack(accountId, instrumentId) <= keys[Slices.getBucket(accountId)];
    }

    void copyFrom(HighestKeys original) {
        System.arraycopy(original.keys, 0, keys, 0, keys.length);
    }

    void encode(ByteWriter writer) {
        Arrays.stream(keys).forEach(writer::writeVarLong);
    }

    void decode(ByteReader reader) {
        Arrays.setAll(keys, bucket -> reader.readVarLong());
    }
}
