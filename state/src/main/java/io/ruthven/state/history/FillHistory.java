package io.ruthven.state.history;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An append-only log of opaque records with an exact index on their keys.
 *
 * <p>One thread owns an instance, and every returned future completes on that thread. Only {@link #hashKey} and opening
 * probers and cursors are thread-safe. A {@code hash} parameter is the {@link #hashKey} of the key beside it. Trade dates are
 * integers that increase with time.
 */
public interface FillHistory extends KeyFilter {
    int MAX_KEY_BYTES = 255;

    /** The limit on the key and the value of one record together. */
    int MAX_RECORD_BYTES = 4000;

    /** Sets the secret seed of {@link #hashKey}. It cannot change once a record with a key exists. */
    void setHashSeed(long seed);

    long hashKey(byte[] key, int offset, int length);

    KeyProber createProber();

    /** Returns the threads on which a {@link KeyProber} may wait for the disk. They run every task, even after closing. */
    Executor getReadExecutor();

    /**
     * Returns the record with this key, or null if there is none in an open trade date. The result is valid until the
     * next call on this history. Blocks for a disk read only if {@link #mayContain} is true and the record is not
     * cached; an absent key costs no more than {@link #mayContain}.
     */
    @Nullable
    HistoryRecord find(long hash, byte[] key, int offset, int length);

    /**
     * Does {@link #find} without blocking, over the records appended so far. The future is already complete if no disk
     * read is needed. The caller may reuse {@code key} at once and keep the result. The record stays cached briefly.
     */
    CompletableFuture<Optional<HistoryRecord>> findAsync(long hash, byte[] key, int offset, int length);

    /** Does {@link #find} in memory only, so null does not imply that the key is absent. */
    @Nullable
    HistoryRecord findCached(long hash, byte[] key, int offset, int length);

    /**
     * Starts the read after which {@link #findCached} most likely succeeds. Calls that wait for the same read get the
     * same future, which is already complete if no read is needed.
     */
    CompletableFuture<?> loadIntoCache(long hash);

    /**
     * Appends a record. Its key is the first {@code keyLength} bytes of the head, and its value is the rest of the head
     * followed by the tail. Positions never decrease and exceed the last sealed one. A key is unique among all records;
     * a record with {@code keyLength} 0 is not indexed, and its {@code hash} is ignored.
     */
    void append(
            long position,
            int tradeDate,
            long hash,
            byte[] head,
            int headOffset,
            int keyLength,
            int headLength,
            byte[] tail,
            int tailLength);

    /** Appends the records from {@code start} to {@code end} exclusive, at consecutive positions. */
    void appendBatch(RecordBatch records, int start, int end, long firstPosition, long timestamp);

    /** Ends the open segment, which may be empty, at {@code position}. The future completes once it is durable. */
    CompletableFuture<Void> seal(long position);

    /** Hides the records of dates before {@code tradeDate} from {@link #find} and frees their index memory. */
    void closeDatesBefore(int tradeDate);

    /**
     * Returns the records from {@code firstPosition} to {@code lastPosition} inclusive, all of which the owner must have
     * appended. The cursor reads from disk, so it belongs on a worker thread. It presents a staged plan as the records of an
     * inline one; see {@link Expansions}.
     */
    HistoryCursor openCursor(long firstPosition, long lastPosition);

    /**
     * Divides the records of {@link #openCursor}, in order, among cursors of bounded size, apart from staged plans. Different threads may read
     * these at once, and they do not pause between disk reads. Blocks for a few reads.
     */
    default List<HistoryCursor> openParallelCursors(long firstPosition, long lastPosition) {
        return List.of(openCursor(firstPosition, lastPosition));
    }

    /** Does the same, but may omit the continuations of a staged plan that has no change of {@code instrumentId}. */
    default List<HistoryCursor> openParallelCursors(long firstPosition, long lastPosition, int instrumentId) {
        return openParallelCursors(firstPosition, lastPosition);
    }

    /** Does {@link #openParallelCursors(long, long)}, but returns the records of staged plans as they are stored. */
    List<HistoryCursor> openStoredCursors(long firstPosition, long lastPosition);

    /** Runs {@code read}, which may open cursors, on a thread that may wait for the disk. It must not throw. */
    default <T> CompletableFuture<T> submitRead(Supplier<T> read) {
        return CompletableFuture.completedFuture(read.get());
    }

    /** Returns the position up to which the records and checkpoints may be only in the archive. Thread-safe. */
    default long getClosedPosition() {
        return 0;
    }

    /** Returns whether the records from {@code position} on are in memory. */
    default boolean isCached(long position) {
        return true;
    }

    /** Passes the records of {@link #openParallelCursors} to {@code consumer}, in order and on the calling thread. */
    static void scanRecords(
            FillHistory history, long firstPosition, long lastPosition, Consumer<HistoryRecord> consumer) {
        scanCursors(history.openParallelCursors(firstPosition, lastPosition), consumer);
    }

    static void scanCursors(List<HistoryCursor> cursors, Consumer<HistoryRecord> consumer) {
        for (HistoryCursor cursor : cursors) {
            for (HistoryRecord record = cursor.readNext(); record != null; record = cursor.readNext()) {
                consumer.accept(record);
            }
        }
    }

    /** Checks the arguments of {@link #append}, for implementations. */
    static void validateRecord(long position, long minNextPosition, int keyLength, int valueLength) {
        if (position < minNextPosition || keyLength > MAX_KEY_BYTES || keyLength + valueLength > MAX_RECORD_BYTES) {
            throw new IllegalArgumentException("invalid record: position " + position + " (minimum " + minNextPosition
                    + "), keyLength " + keyLength + ", valueLength " + valueLength);
        }
    }
}
