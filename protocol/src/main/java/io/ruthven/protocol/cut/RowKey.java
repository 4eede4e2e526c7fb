package io.ruthven.protocol.cut;

/** Packs (account ID, instrument ID) into one non-negative {@code long} with the same sort order. */
public final class RowKey {
    private RowKey() {}

    public static long pack(int accountId, int instrumentId) {
        return (long) accountId << Integer.SIZE | instrumentId;
    }

    public static int getAccountId(long key) {
        return (int) (key >>> Integer.SIZE);
    }

    public static int getInstrumentId(long key) {
        return (int) key;
    }
}
