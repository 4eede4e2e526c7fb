package io.ruthven.fix;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/** Keeps the venue's order by holding reports behind a gap, unless the resend stalls or too many wait. Not thread-safe. */
final class ReorderBuffer {
    private static final int MAX_REPORT_COUNT = 65_536;
    private static final long STALL_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

    private final Queue<ReceivedReport> earlyReports =
            new PriorityQueue<>(Comparator.comparingInt(ReceivedReport::sequenceNumber));
    private long lastProgressNs = System.nanoTime();

    /** Takes {@code received}, and returns in order all messages below {@code endNumber}, earlier arrivals included. */
    List<String> releaseReports(List<ReceivedReport> received, int endNumber) {
        boolean isStalled = !earlyReports.isEmpty() && System.nanoTime() - lastProgressNs > STALL_TIMEOUT_NS;
        int limit = isStalled || earlyReports.size() > MAX_REPORT_COUNT ? Integer.MAX_VALUE : endNumber;
        List<ReceivedReport> released = new ArrayList<>(received.size());
        received.forEach(report -> (report.sequenceNumber() < limit ? released : earlyReports).add(report));
        while (!earlyReports.isEmpty() && earlyReports.element().sequenceNumber() < limit) {
            released.add(earlyReports.remove());
        }
        if (earlyReports.isEmpty() || !released.isEmpty()) {
            lastProgressNs = System.nanoTime();
        }
        released.sort(Comparator.comparingInt(ReceivedReport::sequenceNumber));
        return released.stream().map(ReceivedReport::message).toList();
    }
}
