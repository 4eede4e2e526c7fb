import io.ruthven.protocol.Bytes;

/** The 128 bits of each UUID in a linear-probing table that doubles at 75% load. It stores no values and no files. */
final class HashSetDesign implements Deduplicator {
    private long[] slots = new long[1 << 20];
    private long keyCount;
    private long prefetchSink;

    @Override
    public void processBatch(byte[] records, boolean[] duplicates) {
        if (keyCount > slots.length / 8 * 3) {
            growTable();
        }
        long sum = 0;
        for (int i = 0; i < BATCH_SIZE; i++) {
            sum += slots[getHomeIndex(Bytes.getLong(records, i * RECORD_BYTES + KEY_BYTES - 16))];
        }
        prefetchSink = sum;
        for (int i = 0; i < BATCH_SIZE; i++) {
            int keyEnd = i * RECORD_BYTES + KEY_BYTES;
            duplicates[i] = !addKey(Bytes.getLong(records, keyEnd - 16), Bytes.getLong(records, keyEnd - 8));
            keyCount += duplicates[i] ? 0 : 1;
        }
    }

    private boolean addKey(long high, long low) {
        int index = getHomeIndex(high);
        for (; slots[index] != 0; index = (index + 2) & (slots.length - 1)) {
            if (slots[index] == high && slots[index + 1] == low) {
                return false;
            }
        }
        slots[index] = high;
        slots[index + 1] = low;
        return true;
    }

    private void growTable() {
        long[] old = slots;
        slots = new long[old.length * 2];
        for (int i = 0; i < old.length; i += 2) {
            if (old[i] != 0) {
                addKey(old[i], old[i + 1]);
            }
        }
    }

    private int getHomeIndex(long high) {
        return (int) high & (slots.length - 2);
    }
}
