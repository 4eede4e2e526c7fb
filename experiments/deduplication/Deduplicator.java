/** One design. A record is a key followed by a value, and the records of a batch are contiguous. */
interface Deduplicator extends AutoCloseable {
    int KEY_BYTES = Integer.parseInt(System.getenv().getOrDefault("KEY_BYTES", "23"));
    int VALUE_BYTES = Integer.parseInt(System.getenv().getOrDefault("VALUE_BYTES", "26"));
    int RECORD_BYTES = KEY_BYTES + VALUE_BYTES;
    int BATCH_SIZE = 128;

    /** Stores each record whose key is new, and marks the others in {@code duplicates}. */
    void processBatch(byte[] records, boolean[] duplicates) throws Exception;

    /** Prints the figures that only this design has. */
    default void printDetails(long keyCount) throws Exception {}

    @Override
    default void close() {}
}
