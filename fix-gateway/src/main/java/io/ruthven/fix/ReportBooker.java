package io.ruthven.fix;

import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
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

/** Pipelines reports to the cluster. One thread may submit while another collects the results in batches. */
final class ReportBooker {
    private static final Logger LOG = LoggerFactory.getLogger(ReportBooker.class);
    private static final long RETRY_DELAY_MS = 100;

    /** Bounds the reports that wait for {@link #awaitResults}, and so the size of one batch. */
    private static final int MAX_BATCH_SIZE = 65_536;

    private sealed interface Entry {}

    private record Submitted(String message, Command command, CompletableFuture<Result> result) implements Entry {}

    private record Unmapped(String message, String reason) implements Entry {}

    private final GatewaySettings settings;
    private final Cluster cluster;
    private final BlockingQueue<Entry> entries = new ArrayBlockingQueue<>(MAX_BATCH_SIZE);
    private final AtomicLong appliedCount = new AtomicLong();
    private final AtomicLong duplicateCount = new AtomicLong();
    private final AtomicLong skippedCount = new AtomicLong();
    private final AtomicLong unbookedCount = new AtomicLong();
    private volatile ReportMapper mapper;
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

    /** Submits a report without waiting for its result. Blocks while the queue is full. */
    void submitReport(Report report) {
        try {
            Command command = mapper.mapReport(report);
            if (command == null) {
                skippedCount.incrementAndGet();
            } else {
                addEntry(new Submitted(report.toRawString(), command, cluster.submit(command)));
            }
        } catch (UnbookableReportException e) {
            addUnbooked(report.toRawString(), String.valueOf(e.getMessage()));
        }
    }

    void addUnbooked(String message, String reason) {
        addEntry(new Unmapped(message, reason));
    }

    /** Waits for a final outcome of every report submitted so far. Returns the unbooked messages with their reasons. */
    Map<String, String> awaitResults() {
        Deque<Entry> batch = new ArrayDeque<>();
        entries.drainTo(batch);
        Map<String, String> unbooked = new HashMap<>();
        while (!batch.isEmpty()) {
            List<Submitted> unknown = new ArrayList<>();
            for (Entry entry = batch.poll(); entry != null; entry = batch.poll()) {
                if (entry instanceof Unmapped unmapped) {
                    unbooked.put(unmapped.message(), unmapped.reason());
                } else if (entry instanceof Submitted submitted && !tryCountResult(submitted, unbooked)) {
                    unknown.add(submitted);
                }
            }
            resubmitReports(unknown, batch);
        }
        unbookedCount.addAndGet(unbooked.size());
        return unbooked;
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

    private void resubmitReports(List<Submitted> unknown, Deque<Entry> batch) {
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
        for (Submitted submitted : unknown) {
            batch.add(new Submitted(submitted.message(), submitted.command(), cluster.submit(submitted.command())));
        }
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
