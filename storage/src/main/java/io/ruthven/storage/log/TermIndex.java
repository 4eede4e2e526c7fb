package io.ruthven.storage.log;

import java.util.TreeMap;

/** The term of every index in the log, stored as one element per term. */
final class TermIndex {
    private final TreeMap<Long, Long> termsByFirstIndex = new TreeMap<>();
    private long lastTermFirstIndex;
    private long lastTerm;
    private long lastIndex;

    TermIndex() {
        reset(0, 0);
    }

    long getLastIndex() {
        return lastIndex;
    }

    long getTermAt(long index) {
        return index >= lastTermFirstIndex
                ? lastTerm
                : termsByFirstIndex.floorEntry(index).getValue();
    }

    /** Requires an {@code index} at or above the log's base. */
    boolean containsEntry(long index, long term) {
        return index <= lastIndex && getTermAt(index) == term;
    }

    void appendTerm(long term) {
        lastIndex++;
        if (term != lastTerm) {
            startTerm(lastIndex, term);
        }
    }

    void truncateAfter(long index) {
        lastIndex = index;
        if (index < lastTermFirstIndex) {
            termsByFirstIndex.tailMap(index, false).clear();
            startTerm(termsByFirstIndex.lastKey(), termsByFirstIndex.lastEntry().getValue());
        }
    }

    void discardBefore(long index) {
        termsByFirstIndex.headMap(termsByFirstIndex.floorKey(index)).clear();
    }

    void reset(long index, long term) {
        termsByFirstIndex.clear();
        lastIndex = index;
        startTerm(index, term);
    }

    private void startTerm(long firstIndex, long term) {
        termsByFirstIndex.put(firstIndex, term);
        lastTermFirstIndex = firstIndex;
        lastTerm = term;
    }
}
