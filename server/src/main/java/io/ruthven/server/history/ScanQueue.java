package io.ruthven.server.history;

import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.RequestFailedException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * The pages that wait for one pool of threads. Scans alternate between the oldest request and the stream at the lowest
 * position, which therefore reaches the streams ahead of it and then shares their scans. Thread-safe.
 */
final class ScanQueue {
    private static final int MAX_WAITING_STREAMS = 256;

    /** Lower, because each takes a scan of its own, even after its client has left. */
    private static final int MAX_WAITING_EXPORTS = 32;

    /** Each page takes up to 1 MiB until its scan ends. */
    private static final int MAX_PAGES_PER_SCAN = 16;

    private final Executor threads;
    private final List<PageRequest> waiting = new ArrayList<>();
    private long scanCount;

    ScanQueue(Executor threads) {
        this.threads = threads;
    }

    void addRequest(PageRequest request) {
        int maxCount = request.isStream() ? MAX_WAITING_STREAMS : MAX_WAITING_EXPORTS;
        if (tryEnqueue(request, maxCount)) {
            threads.execute(this::runScan);
        } else {
            request.page()
                    .completeExceptionally(new RequestFailedException(
                            ErrorCode.OVERLOADED, "the limit of " + maxCount + " history scans is reached"));
        }
    }

    private void runScan() {
        List<PageRequest> requests = takeRequests();
        if (!requests.isEmpty()) {
            new PageScan(requests).scanRecords();
            List<PageRequest> unanswered = requests.stream()
                    .filter(request -> !request.page().isDone())
                    .toList();
            restoreRequests(unanswered);
            unanswered.forEach(request -> threads.execute(this::runScan));
        }
    }

    private synchronized boolean tryEnqueue(PageRequest request, int maxCount) {
        long count = waiting.stream()
                .filter(other -> other.isStream() == request.isStream())
                .count();
        return count < maxCount && waiting.add(request);
    }

    private synchronized void restoreRequests(List<PageRequest> requests) {
        waiting.addAll(0, requests);
    }

    /** Removes the next request, followed by others that its scan serves. */
    private synchronized List<PageRequest> takeRequests() {
        if (waiting.isEmpty()) {
            return List.of();
        }
        PageRequest first = scanCount++ % 2 == 0
                ? waiting.get(0)
                : waiting.stream()
                        .filter(PageRequest::isStream)
                        .min(Comparator.comparingLong(PageRequest::fromPosition))
                        .orElse(waiting.get(0));
        waiting.remove(first);
        List<PageRequest> requests = new ArrayList<>(List.of(first));
        for (Iterator<PageRequest> others = waiting.iterator();
                others.hasNext() && requests.size() < MAX_PAGES_PER_SCAN; ) {
            PageRequest other = others.next();
            if (first.canServe(other)) {
                others.remove();
                requests.add(other);
            }
        }
        return requests;
    }
}
