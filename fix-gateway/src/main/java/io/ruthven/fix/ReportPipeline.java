package io.ruthven.fix;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * Makes received reports durable, in batches: in the cluster or, while that is slow or unavailable, in the backlog. The
 * gateway therefore keeps reading its socket, whose contents would be lost at the session's end. One thread of this
 * class books the batches in order.
 */
final class ReportPipeline implements AutoCloseable {
    private static final int MAX_BATCH_SIZE = 16_384;
    private static final long BOOKING_TIMEOUT_MS = 1000;
    private static final long STOP_CHECK_INTERVAL_MS = 100;

    /** Bounds the number of backlog files, unless batches are full. */
    private static final long BACKLOG_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(250);

    private final ReportBooker booker;
    private final GatewayStore store;
    private final Runnable persistHistory;
    private final ReorderBuffer reorderBuffer = new ReorderBuffer();
    private final BlockingQueue<ReceivedReport> queue = new ArrayBlockingQueue<>(MAX_BATCH_SIZE);

    /** The files of the backlog that the worker has not begun to book, oldest first. Each has a task that follows it. */
    private final Queue<Path> scheduledFiles = new ConcurrentLinkedQueue<>();

    private final ExecutorService worker = Executors.newSingleThreadExecutor(task -> new Thread(task, "fix-booker"));
    private volatile boolean isStopping;
    private volatile long lastBatchNs = System.nanoTime();

    /** The last task of the worker. Each depends on the previous one, so a failure skips all later tasks. */
    private volatile CompletableFuture<Void> lastTask = CompletableFuture.allOf();

    /** Creates a pipeline that runs {@code persistHistory} before it deletes a file of the backlog. */
    ReportPipeline(ReportBooker booker, GatewayStore store, Runnable persistHistory) {
        this.booker = booker;
        this.store = store;
        this.persistHistory = persistHistory;
    }

    /** Starts to book the backlog of an earlier run. */
    void resumeBacklog() {
        store.backlog.listFiles().forEach(this::scheduleFile);
    }

    /** Queues a report for the next batch. Blocks while the queue is full. Thread-safe. */
    void addReport(ReceivedReport report) {
        try {
            while (!queue.offer(report, STOP_CHECK_INTERVAL_MS, TimeUnit.MILLISECONDS)) {
                if (isStopping) {
                    throw new IllegalStateException("the gateway has failed and its report queue is full");
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted while the report queue was full", e);
        }
    }

    /** Makes {@link #addReport} throw instead of blocking, once nothing drains the queue. */
    void stopBlocking() {
        isStopping = true;
    }

    boolean isBatchDue() {
        return lastTask.isDone()
                || queue.remainingCapacity() == 0
                || System.nanoTime() - lastBatchNs >= BACKLOG_INTERVAL_NS;
    }

    /** Returns once every queued report below {@code endNumber} is durable. One thread at a time may call it. */
    void persistBatch(int endNumber) {
        List<ReceivedReport> received = new ArrayList<>();
        queue.drainTo(received);
        List<String> batch = reorderBuffer.releaseReports(received, endNumber);
        lastBatchNs = System.nanoTime();
        if (batch.isEmpty()) {
            return;
        }
        if (!lastTask.isDone()) {
            scheduleFile(writeBacklog(batch));
            return;
        }
        scheduleTask(() -> bookReports(batch));
        boolean isBooked = lastTask.handle((result, failure) -> failure == null)
                .completeOnTimeout(false, BOOKING_TIMEOUT_MS, TimeUnit.MILLISECONDS)
                .join();
        if (!isBooked) {
            Path file = writeBacklog(batch);
            scheduleTask(() -> deleteBacklog(List.of(file)));
        }
    }

    /** Returns the number of reports that {@link #persistBatch} has held back. The same thread must call both. */
    int countEarlyReports() {
        return reorderBuffer.countReports();
    }

    boolean hasFailed() {
        return lastTask.isCompletedExceptionally();
    }

    /** Throws the exception that has stopped the booking, if any. */
    void checkFailure() {
        if (hasFailed()) {
            Futures.awaitResult(lastTask);
        }
    }

    /** Interrupts the booking. The backlog remains for the next run. */
    @Override
    public void close() {
        Futures.stopExecutor(worker);
    }

    private Path writeBacklog(List<String> batch) {
        return store.backlog.createFile(
                batch.stream().map(message -> new StoredReport(message, "")).toList());
    }

    private void scheduleFile(Path file) {
        scheduledFiles.add(file);
        scheduleTask(this::bookScheduledFiles);
    }

    /** Joins files up to a full batch, because the backlog would grow whenever booking one takes longer than {@link #BACKLOG_INTERVAL_NS}. */
    private void bookScheduledFiles() {
        List<Path> files = new ArrayList<>();
        List<String> messages = new ArrayList<>();
        while (messages.size() < MAX_BATCH_SIZE && !scheduledFiles.isEmpty()) {
            Path file = scheduledFiles.remove();
            files.add(file);
            messages.addAll(GatewayStore.listMessages(ReportFiles.readFile(file)));
        }
        if (!files.isEmpty()) {
            bookReports(messages);
            deleteBacklog(files);
        }
    }

    private void scheduleTask(Runnable task) {
        lastTask = lastTask.thenRunAsync(task, worker);
    }

    private void deleteBacklog(List<Path> files) {
        persistHistory.run();
        files.forEach(store.backlog::deleteFile);
    }

    private void bookReports(List<String> messages) {
        store.addRemainder(booker.bookReports(messages));
    }
}
