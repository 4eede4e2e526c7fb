package io.ruthven.faults.workload;

import io.ruthven.faults.check.ChangeLog;
import io.ruthven.faults.check.History;
import io.ruthven.faults.check.Script;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;

/** The growing parts of a {@link History}, and counters of events for the report. Thread-safe. */
final class Recorder {
    final OutcomeLog outcomes = new OutcomeLog();
    final Queue<History.Frontier> frontiers = new ConcurrentLinkedQueue<>();
    final Queue<History.Read> reads = new ConcurrentLinkedQueue<>();
    final List<History.Cut> cuts = new CopyOnWriteArrayList<>();
    final Queue<History.Refetch> refetches = new ConcurrentLinkedQueue<>();
    final Queue<History.MinorityRequest> minorityRequests = new ConcurrentLinkedQueue<>();
    final Queue<History.CutTime> cutTimes = new ConcurrentLinkedQueue<>();
    final Queue<History.Extract> extracts = new ConcurrentLinkedQueue<>();
    final Queue<History.Archive> archives = new ConcurrentLinkedQueue<>();
    final Queue<ChangeLog> changeLogs = new ConcurrentLinkedQueue<>();

    /** The longest time between two acknowledgements to one gateway. */
    final LongAccumulator longestGapNs = new LongAccumulator(Math::max, 0);

    /** The highest position in any result, read or cut. */
    final LongAccumulator observedPosition = new LongAccumulator(Math::max, 0);

    private final Map<String, LongAdder> counters = new ConcurrentHashMap<>();

    void countEvent(String name) {
        counters.computeIfAbsent(name, key -> new LongAdder()).increment();
    }

    SortedMap<String, Long> getEventCounts() {
        SortedMap<String, Long> counts = new TreeMap<>();
        counters.forEach((name, counter) -> counts.put(name, counter.sum()));
        return counts;
    }

    History buildHistory(Script script, int operationCount) {
        return new History(
                script,
                operationCount,
                outcomes,
                List.copyOf(frontiers),
                List.copyOf(reads),
                List.copyOf(cuts),
                List.copyOf(refetches),
                List.copyOf(minorityRequests),
                List.copyOf(cutTimes),
                List.copyOf(extracts),
                List.copyOf(archives),
                List.copyOf(changeLogs));
    }
}
