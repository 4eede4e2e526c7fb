package io.ruthven.history.index;

import java.util.Arrays;
import java.util.List;

/** The frozen memtables and the packed table. Their arrays do not change until the index has replaced this instance. */
final class FrozenEntries {
    private final Memtable[] memtables;
    private final PackedTable table;
    private final long memtableEntryCount;

    FrozenEntries(Memtable[] memtables, PackedTable table) {
        this.memtables = memtables;
        this.table = table;
        this.memtableEntryCount =
                Arrays.stream(memtables).mapToLong(Memtable::getEntryCount).sum();
    }

    FrozenEntries withTable(PackedTable updated) {
        return new FrozenEntries(memtables, updated);
    }

    FrozenEntries withMemtable(Memtable newest) {
        Memtable[] updated = Arrays.copyOf(memtables, memtables.length + 1);
        updated[memtables.length] = newest;
        return new FrozenEntries(updated, table);
    }

    FrozenEntries withoutOldestMemtables(int count) {
        return new FrozenEntries(Arrays.copyOfRange(memtables, count, memtables.length), table);
    }

    PackedTable getTable() {
        return table;
    }

    List<Memtable> getMemtables() {
        return List.of(memtables);
    }

    Memtable getNewestMemtable() {
        return memtables[memtables.length - 1];
    }

    long getMemtableEntryCount() {
        return memtableEntryCount;
    }

    int getMemtableCount() {
        return memtables.length;
    }

    /** Returns a value that the caller consumes, so that the compiler keeps the loads. */
    long prefetch(TablePrefetcher prefetcher, long[] hashes, int count) {
        long sum = prefetcher.prefetch(table, hashes, count);
        for (Memtable memtable : memtables) {
            sum += memtable.prefetch(hashes, count);
        }
        return sum;
    }

    void findCandidates(long hash, Candidates candidates) {
        for (Memtable memtable : memtables) {
            memtable.findCandidates(hash, candidates);
        }
        table.findCandidates(hash, candidates);
    }
}
