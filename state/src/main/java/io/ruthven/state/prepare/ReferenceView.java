package io.ruthven.state.prepare;

import io.ruthven.rows.collection.IdBitmap;
import io.ruthven.rows.collection.KeyIndexer;
import io.ruthven.rows.collection.Prefetch;

/** The accounts and instruments, as any thread may read them while the sequencer changes them. */
public record ReferenceView(IdBitmap accountIds, InstrumentView instruments) {
    /** Sets the hints of {@code fills}, with overlapping cache misses. */
    void resolveIds(FillList fills, boolean[] mayBeOld) {
        int count = fills.getCount();
        if (count > 1) {
            long sum = 0;
            for (int index = 0; index < count; index++) {
                sum += (accountIds.containsId(fills.getAccountId(index)) ? 1 : 0)
                        + instruments.getIds().prefetchKey(fills.getInstrumentId(index));
            }
            Prefetch.keepLoads(sum);
        }
        for (int index = 0; index < count; index++) {
            fills.setHints(index, mayBeOld[index], findInstrumentIndex(fills, index));
        }
    }

    /**
     * Returns the index of the fill's instrument if both its IDs are defined, and otherwise {@link KeyIndexer#NO_INDEX}.
     * A thread other than the sequencer may get the latter for defined IDs too.
     */
    int findInstrumentIndex(FillList fills, int index) {
        return findInstrumentIndex(fills.getAccountId(index), fills.getInstrumentId(index));
    }

    /** Does {@link #findInstrumentIndex(FillList, int)} for any row. */
    public int findInstrumentIndex(int accountId, int instrumentId) {
        return accountIds.containsId(accountId) ? instruments.getIds().findIndex(instrumentId) : KeyIndexer.NO_INDEX;
    }
}
