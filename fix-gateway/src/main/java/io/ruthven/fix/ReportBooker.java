package io.ruthven.fix;

import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Books reports in batches: those that arrive while one batch is in flight form the next. Any thread may queue reports;
 * one thread at a time books them, which keeps mapping off the session thread.
 */
final class ReportBooker {
    private static final Logger LOG = LoggerFactory.getLogger(ReportBooker.class);
    private static final long RETRY_DELAY_MS = 100;

    /** Bounds the reports that wait for {@link #bookBatch}, and so the size of one batch. */
    private static final int MAX_BATCH_SIZE = 16_384;

    private sealed interface Entry {}

    private record Received(String message) implements Entry {}

    private record Unbookable(String message, String reason) implements Entry {}

    private record Submitted(String message, Command command, CompletableFuture<Result> result) {}

    private final GatewaySettings settings;
    private final Cluster cluster;
    private final BlockingQueue<Entry> entries = new ArrayBlockingQueue<>(MAX_BATCH_SIZE);
    private final AtomicLong appliedCount = new AtomicLong();
    private final AtomicLong duplicateCount = new AtomicLong();
    private final AtomicLong skippedCount = new AtomicLong();
    private final AtomicLong unbookedCount = new AtomicLong();
    private ReportMapper mapper;
    private volatile boolean retriesEnabled = true;

    ReportBooker(GatewaySettings settings, Cluster cluster) {
        this.settings = settings;
        this.cluster = cluster;
        this.mapper = loadMapper(settings, cluster);
    }

    void reloadNames() {
        mapper = loadMapper(settings, cluster);
    }

    /** Makes every later wait end with an exception once the client's timeout has passed. */
    void disableRetries() {
        retriesEnabled = false;
    }

    ReportCounts getCounts() {
        return new ReportCounts(appliedCount.get(), duplicateCount.get(), skippedCount.get(), unbookedCount.get());
    }

    /** Queues a report for the next batch. Blocks while the queue is full. */
    void addReport(String message) {
        addEntry(new Received(message));
    }

    void addUnbooked(String message, String reason) {
        addEntry(new Unbookable(message, reason));
    }

    /** Submits all queued reports, then waits for their outcomes. Returns the unbooked messages with their reasons. */
    Map<String, String> bookBatch() {
        List<Entry> batch = new ArrayList<>();
        entries.drainTo(batch);
        Map<String, String> unbooked = new HashMap<>();
        List<Submitted> inFlight = new ArrayList<>();
        for (Entry entry : batch) {
            if (entry instanceof Received received) {
                submitReport(received.message(), inFlight, unbooked);
            } else if (entry instanceof Unbookable unbookable) {
                unbooked.put(unbookable.message(), unbookable.reason());
            }
        }
        while (!inFlight.isEmpty()) {
            inFlight.removeIf(submitted -> tryCountResult(submitted, unbooked));
            resubmitReports(inFlight);
        }
        unbookedCount.addAndGet(unbooked.size());
        return unbooked;
    }

    private void submitReport(String message, List<Submitted> inFlight, Map<String, String> unbooked) {
        try {
            Command command = mapper.mapReport(message);
            if (command == null) {
                skippedCount.incrementAndGet();
            } else {
                inFlight.add(new Submitted(message, command, cluster.submit(command)));
            }
        } catch (UnbookableReportException e) {
            unbooked.put(message, String.valueOf(e.getMessage()));
        }
    }

    /** Returns false if a retry can still decide the outcome. */
    private boolean tryCountResult(Submitted submitted, Map<String, String> unbooked) {
        Result result = submitted.result().join();
        if (result.isSuccess()) {
            (result.status() == Status.APPLIED ? appliedCount : duplicateCount).incrementAndGet();
        } else if (result.status() == Status.UNKNOWN && result.reason() != Reason.DATE_CLOSED) {
            return false;
        } else {
            unbooked.put(
                    submitted.message(),
                    result.status().getLabel() + ": " + result.reason().getDescription());
        }
        return true;
    }

    private void resubmitReports(List<Submitted> unknown) {
        if (unknown.isEmpty()) {
            return;
        }
        Reason reason = unknown.get(0).result().join().reason();
        String problem = "the cluster has not acknowledged " + unknown.size() + " reports: " + reason.getDescription();
        if (!retriesEnabled || reason == Reason.CLIENT_CLOSED || reason == Reason.HISTORY_CONFLICT) {
            throw new IllegalStateException(problem);
        }
        LOG.warn("{}; retrying", problem);
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(RETRY_DELAY_MS));
        unknown.replaceAll(submitted ->
                new Submitted(submitted.message(), submitted.command(), cluster.submit(submitted.command())));
    }

    private void addEntry(Entry entry) {
        try {
            while (!entries.offer(entry, RETRY_DELAY_MS, TimeUnit.MILLISECONDS)) {
                if (!retriesEnabled) {
                    throw new IllegalStateException("the gateway is stopping and its report queue is full");
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted while the report queue was full", e);
        }
    }

    private static ReportMapper loadMapper(GatewaySettings settings, Cluster cluster) {
        return new ReportMapper(
                settings, NameDirectory.load(settings, cluster.fetchAccounts(), cluster.fetchInstruments()));
    }
}
