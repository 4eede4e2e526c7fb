package io.ruthven.fix;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;

/** Keeps the venue's order by holding the reports that follow a missing number. Not thread-safe. */
final class ReorderBuffer {
    private final Queue<ReceivedReport> earlyReports =
            new PriorityQueue<>(Comparator.comparingInt(ReceivedReport::sequenceNumber));

    /** Takes {@code received}, and returns in order all messages below {@code endNumber}, earlier arrivals included. */
    List<String> releaseReports(List<ReceivedReport> received, int endNumber) {
        List<ReceivedReport> released = new ArrayList<>(received.size());
        received.forEach(report -> (report.sequenceNumber() < endNumber ? released : earlyReports).add(report));
        while (!earlyReports.isEmpty() && earlyReports.element().sequenceNumber() < endNumber) {
            released.add(earlyReports.remove());
        }
        released.sort(Comparator.comparingInt(ReceivedReport::sequenceNumber));
        return released.stream().map(ReceivedReport::message).toList();
    }

    int countReports() {
        return earlyReports.size();
    }
}
