package io.ruthven.server.feed;

import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.protocol.wire.Response.Failure;
import io.ruthven.server.settings.FeedLimits;
import io.ruthven.state.history.HistoryDeletedException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the scans of late subscribers. It alternates between the oldest request and the lowest position, so that when the
 * threads are busy the last subscriber reaches those ahead of it, and then shares their chunks.
 */
final class ScanScheduler {
    record Scan(FeedRecords history, FeedOffset start, long lastPosition) {
        boolean covers(FeedOffset offset) {
            return start.compareTo(offset) <= 0 && offset.position() <= lastPosition;
        }
    }

    /** It has chunks or a failure. */
    record Outcome(
            Scan scan, List<FeedChunk> chunks, @Nullable Failure failure) {}

    private final FeedLimits limits;
    private final Executor owner;
    private final Executor threads;
    private final Runnable yieldCore;
    private final Consumer<Outcome> onOutcome;
    private final List<Scan> waiting = new ArrayList<>();
    private final Queue<Scan> preferred = new ArrayDeque<>();
    private final List<Scan> running = new ArrayList<>();
    private final Queue<ChunkScanner> idleScanners = new ArrayDeque<>();
    private long startedCount;

    ScanScheduler(
            FeedLimits limits, Executor owner, Executor threads, Runnable yieldCore, Consumer<Outcome> onOutcome) {
        this.limits = limits;
        this.owner = owner;
        this.threads = threads;
        this.yieldCore = yieldCore;
        this.onOutcome = onOutcome;
    }

    /** Returns a waiting or running scan that includes {@code offset}. */
    @Nullable
    Scan findScan(FeedOffset offset) {
        for (List<Scan> scans : List.of(running, waiting)) {
            for (Scan scan : scans) {
                if (scan.covers(offset)) {
                    return scan;
                }
            }
        }
        return null;
    }

    /** {@code isNearEnd} for a subscriber that has only just fallen behind. Cuts wait for it, so it precedes all replays. */
    void addScan(Scan scan, boolean isNearEnd) {
        waiting.add(scan);
        if (isNearEnd) {
            preferred.add(scan);
        }
    }

    void cancelWaitingScans() {
        waiting.clear();
        preferred.clear();
    }

    void startScans() {
        while (running.size() < limits.scanThreadCount() && !waiting.isEmpty()) {
            Scan scan = !preferred.isEmpty()
                    ? preferred.remove()
                    : startedCount++ % 2 == 0
                            ? Collections.min(waiting, Comparator.comparing(Scan::start))
                            : waiting.get(0);
            waiting.remove(scan);
            running.add(scan);
            ChunkScanner scanner = takeScanner();
            threads.execute(() -> {
                Outcome outcome = runScan(scan, scanner);
                owner.execute(() -> {
                    running.remove(scan);
                    onOutcome.accept(releaseScanner(scanner, outcome));
                });
            });
        }
    }

    /** Runs {@code scan} on the owner's thread. */
    Outcome runScanNow(Scan scan) {
        ChunkScanner scanner = takeScanner();
        return releaseScanner(scanner, runScan(scan, scanner));
    }

    private ChunkScanner takeScanner() {
        return idleScanners.isEmpty() ? new ChunkScanner(limits, yieldCore) : idleScanners.remove();
    }

    private Outcome releaseScanner(ChunkScanner scanner, Outcome outcome) {
        if (outcome.failure() == null) {
            idleScanners.add(scanner);
        }
        return outcome;
    }

    /** A corrupt file, or a history that a reload has closed, concerns only this replica. */
    private static Outcome runScan(Scan scan, ChunkScanner scanner) {
        try {
            return new Outcome(scan, scanner.scanRange(scan.history(), scan.start(), scan.lastPosition()), null);
        } catch (HistoryDeletedException e) {
            return new Outcome(scan, List.of(), new Failure(ErrorCode.NOT_FOUND, String.valueOf(e.getMessage())));
        } catch (RuntimeException e) {
            return new Outcome(
                    scan, List.of(), RequestFailedException.fromCause(e).toFailure());
        }
    }
}
