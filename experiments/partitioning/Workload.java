package partitioning;

import java.nio.ByteBuffer;

/** The book and the fills, as pure functions of their indexes. */
final class Workload {
    /** A fill holds ID (16 bytes), account (4), instrument (4), quantity (4), price (4), time (8) and source (2). */
    static final int FILL_BYTES = 42;

    /** A row change holds account (4 bytes), instrument (2), quantity (2) and price (4). */
    static final int CHANGE_BYTES = 12;

    static final int ROWS_PER_ACCOUNT = 50;
    static final int INSTRUMENT_COUNT = 12_000;
    static final int MAX_BATCH_FILLS = 4096;
    private static final int INSTRUMENTS_PER_SLOT = INSTRUMENT_COUNT / ROWS_PER_ACCOUNT;

    private final int rowCount;
    private final double logRowCount;

    Workload(int rowCount) {
        this.rowCount = rowCount;
        logRowCount = Math.log(rowCount + 1.0);
    }

    static long mixBits(long value) {
        long mixed = (value ^ value >>> 30) * 0xbf58476d1ce4e5b9L;
        mixed = (mixed ^ mixed >>> 27) * 0x94d049bb133111ebL;
        return mixed ^ mixed >>> 31;
    }

    /** Keys ascend with {@code account} and {@code slot}. */
    static long getKey(int account, int slot) {
        long random = mixBits((long) account * ROWS_PER_ACCOUNT + slot) >>> 32;
        return (long) account << 16 | slot * INSTRUMENTS_PER_SLOT + (random * INSTRUMENTS_PER_SLOT >>> 32);
    }

    static long getOpeningQuantity(long key) {
        long random = mixBits(key + 1);
        return random >> 43 + (random & 15);
    }

    static long getMark(long key) {
        return 100_000 + (mixBits(key & 0xffff) >>> 41);
    }

    /** Adds a row or a change to {@code totals}: quantity, cash, and a sum weighted by key that detects a wrong row. */
    static void addTotals(long[] totals, long key, long quantity, long cash) {
        long weight = mixBits(key);
        totals[0] += quantity;
        totals[1] += cash;
        totals[2] += weight * quantity + Long.rotateLeft(weight, 32) * cash;
    }

    /** Writes a fill whose row follows a Zipf distribution with exponent 1, and adds it to {@code totals}. */
    void writeFill(ByteBuffer target, int source, long sequence, long[] totals) {
        long idHigh = mixBits((long) (source + 1) << 40 | sequence);
        long idLow = mixBits(idHigh + 1);
        long random = mixBits(idLow + 1);
        long rank = (long) Math.exp((idLow >>> 11) * 0x1p-53 * logRowCount);
        int row = (int) (rank * 2_654_435_761L % rowCount);
        long key = getKey(row / ROWS_PER_ACCOUNT, row % ROWS_PER_ACCOUNT);
        int quantity = (int) (random >> 53) | 1;
        int price = (int) (getMark(key) + (random & 1023));
        target.putLong(idHigh).putLong(idLow).putInt((int) (key >>> 16)).putInt((int) key & 0xffff);
        target.putInt(quantity).putInt(price).putLong(sequence).putShort((short) source);
        addTotals(totals, key, quantity, -(long) quantity * price);
    }

    static void writeChange(ByteBuffer target, ByteBuffer fills, int offset) {
        target.putInt(fills.getInt(offset + 16)).putShort((short) fills.getInt(offset + 20));
        target.putShort((short) fills.getInt(offset + 24)).putInt(fills.getInt(offset + 28));
    }
}
