package io.ruthven.storage.log;

import io.ruthven.consensus.EntryType;
import io.ruthven.consensus.LogEntry;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The log's rare JOIN and VOTERS entries, which consensus needs before it has replayed the log. */
final class MembershipEntries {
    private final NavigableSet<Long> indexes = new TreeSet<>();
    private final NavigableMap<Long, LogEntry> votersEntries = new TreeMap<>();

    void addEntry(LogEntry entry) {
        if (entry.type() == EntryType.JOIN || entry.type() == EntryType.VOTERS) {
            indexes.add(entry.index());
        }
        if (entry.type() == EntryType.VOTERS) {
            votersEntries.put(entry.index(), entry);
        }
    }

    void truncateAfter(long index) {
        indexes.tailSet(index, false).clear();
        votersEntries.tailMap(index, false).clear();
    }

    /** Returns {@link Long#MAX_VALUE} if there is none from {@code firstIndex} on. */
    long findNextIndex(long firstIndex) {
        return Objects.requireNonNullElse(indexes.ceiling(firstIndex), Long.MAX_VALUE);
    }

    @Nullable
    LogEntry findLastVotersEntry() {
        return votersEntries.isEmpty() ? null : votersEntries.lastEntry().getValue();
    }
}
