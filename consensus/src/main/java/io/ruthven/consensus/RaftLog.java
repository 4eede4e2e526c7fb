package io.ruthven.consensus;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A voter's durable state: its hard state, and the entries above a base index that a checkpoint covers.
 *
 * <p>No method blocks. A change is visible to the getters at once and becomes durable later, in call order. Whenever a
 * write becomes durable or a read completes, the implementation wakes the thread that calls {@link RaftNode#tick}. A
 * failed write is fatal to the process.
 *
 * <p>An implementation that finds confirmed entries corrupt when it opens must persist {@link HardState#withDamaged}
 * before it discards them. It never discards entries by itself afterwards, because peers count on this incarnation's
 * acknowledgements.
 */
public interface RaftLog {
    /** Returns the last saved hard state, or null if the disk holds no valid one. */
    @Nullable
    HardState getHardState();

    void saveHardState(HardState hardState);

    /** Returns false while any call of {@link #saveHardState} is not yet durable. */
    boolean isHardStateDurable();

    /**
     * Returns whether a start has dropped an invalid last batch since {@link #clearDroppedBatch}. It was either torn
     * before its acknowledgement or corrupted after it.
     */
    default boolean hasDroppedBatch() {
        return false;
    }

    /** Reports that the log is known to hold every acknowledged entry. */
    default void clearDroppedBatch() {}

    /** Returns the index before the first retained entry; 0 if the log was never compacted or reset. */
    long getBaseIndex();

    /** Returns the index of the last entry, or the base index if there is none. */
    long getLastIndex();

    /**
     * Returns the highest index through which the current contents survive a power loss. {@link #truncateAfter} and
     * {@link #reset} lower it at once, and the completion of a write of discarded entries does not raise it.
     */
    long getDurableIndex();

    /** Returns, from memory, the term at an {@code index} from the base index to the last index. Index 0 has term 0. */
    long getTermAt(long index);

    /**
     * Returns consecutive entries from {@code firstIndex}, which is above the base index, through at most {@code
     * lastIndex}. Their payloads total at most {@code maxBytes}, unless the first alone is larger. Returns an empty list
     * if the first entry is not in memory, and starts to load it. Several callers read at different indexes.
     */
    List<LogEntry> getEntries(long firstIndex, long lastIndex, int maxBytes);

    /** Appends {@code entry}, whose index is the last index plus 1. */
    void append(LogEntry entry);

    /** Discards the entries above {@code index}, which is at least the base index. */
    void truncateAfter(long index);

    /** Permits the base index to rise to at most {@code index}. The host calls it once a durable checkpoint covers it. */
    void compact(long index);

    /** Discards every entry and sets the base to a durable checkpoint's {@code index} and {@code term}. */
    void reset(long index, long term);

    /** Returns, from memory, the last VOTERS entry of the log, or null. It may be at or below the base index. */
    @Nullable
    LogEntry findLastVotersEntry();

    /**
     * Returns an index from {@code firstIndex} on, possibly beyond the log's end. No entry between the two is a JOIN or
     * a VOTERS entry.
     */
    default long findJoinCandidate(long firstIndex) {
        return firstIndex;
    }
}
