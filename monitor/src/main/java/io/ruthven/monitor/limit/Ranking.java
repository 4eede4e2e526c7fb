package io.ruthven.monitor.limit;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;

/** Keeps the most urgent limits: by status, then by the share that is used, then by line. */
final class Ranking {
    private record Entry(LimitCheck check, double utilization) implements Comparable<Entry> {
        @Override
        public int compareTo(Entry other) {
            int order = check.status.compareTo(other.check.status);
            order = order != 0 ? order : Double.compare(utilization, other.utilization);
            return order != 0 ? order : Long.compare(other.check.limit.lineNumber(), check.limit.lineNumber());
        }
    }

    private final int maxCount;
    private final Queue<Entry> entries = new PriorityQueue<>();

    Ranking(int maxCount) {
        this.maxCount = maxCount;
    }

    void addCheck(LimitCheck check) {
        if (entries.size() < maxCount
                || check.status.compareTo(entries.element().check().status) >= 0) {
            addEntry(new Entry(check, check.estimateUtilization()));
        }
    }

    void addRanking(Ranking other) {
        other.entries.forEach(this::addEntry);
    }

    /** Returns the most urgent first. */
    List<LimitCheck> listChecks() {
        return entries.stream()
                .sorted(Comparator.reverseOrder())
                .map(Entry::check)
                .toList();
    }

    private void addEntry(Entry entry) {
        if (entries.size() == maxCount && entry.compareTo(entries.element()) > 0) {
            entries.remove();
        }
        if (entries.size() < maxCount) {
            entries.add(entry);
        }
    }
}
