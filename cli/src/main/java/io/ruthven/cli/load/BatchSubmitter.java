package io.ruthven.cli.load;

import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Pipelines the batches of a sorted load. A row gets the result of its batch, unless that is rejected or in conflict: then
 * the row's own command joins the {@link LineQueue}, so that each row has the result that it would have alone.
 */
final class BatchSubmitter {
    private static final int MAX_PENDING_COUNT = 1024;

    interface Batch {
        Command command();

        long[] lineNumbers();

        /** Returns the command of each row. */
        List<? extends Command> listSingleCommands();

        /** Returns the same rows under another identity, to try after a conflict, or null. */
        default @Nullable Batch createAlternative() {
            return null;
        }
    }

    private record PendingBatch(Batch batch, CompletableFuture<Result> result) {}

    private final RuthvenClient client;
    private final RateLimiter rateLimiter;
    private final LoadReport report;
    private final LineQueue lines;
    private final Queue<PendingBatch> pending = new ArrayDeque<>();

    /** The first result that timed out. Later batches get it without being sent, so a load waits for one timeout. */
    private @Nullable Result timedOut;

    BatchSubmitter(RuthvenClient client, RateLimiter rateLimiter, LoadReport report, LineQueue lines) {
        client.stopAtFirstTimeout();
        this.client = client;
        this.rateLimiter = rateLimiter;
        this.report = report;
        this.lines = lines;
    }

    void submitBatch(Batch batch) {
        if (pending.size() >= MAX_PENDING_COUNT) {
            // Taking half at once lets the client send full frames.
            awaitResults(MAX_PENDING_COUNT / 2);
        }
        sendBatch(batch);
    }

    void awaitAllResults() {
        awaitResults(0);
    }

    private void sendBatch(Batch batch) {
        if (timedOut == null) {
            rateLimiter.acquirePermits(batch.lineNumbers().length);
        }
        pending.add(new PendingBatch(
                batch,
                timedOut == null ? client.submit(batch.command()) : CompletableFuture.completedFuture(timedOut)));
    }

    private void awaitResults(int remainingCount) {
        while (pending.size() > remainingCount) {
            PendingBatch next = pending.remove();
            acceptResult(next.batch, next.result.join());
        }
    }

    private void acceptResult(Batch batch, Result result) {
        long[] lineNumbers = batch.lineNumbers();
        Batch alternative = result.status() == Status.CONFLICT ? batch.createAlternative() : null;
        if (result.status() == Status.UNKNOWN && result.reason() != Reason.DATE_CLOSED) {
            timedOut = result;
        }
        if (alternative != null) {
            sendBatch(alternative);
        } else if (result.status() == Status.CONFLICT || (result.status() == Status.REJECTED && dependsOnRow(result))) {
            List<? extends Command> commands = batch.listSingleCommands();
            for (int index = 0; index < lineNumbers.length; index++) {
                lines.addCommand(lineNumbers[index], commands.get(index));
            }
        } else if (!report.tryCountRows(lineNumbers.length, result)) {
            for (long lineNumber : lineNumbers) {
                lines.addResult(lineNumber, result);
            }
        }
    }

    /** Millions of single commands would only repeat these rejections. */
    private static boolean dependsOnRow(Result result) {
        Reason reason = result.reason();
        return reason != Reason.FORBIDDEN && reason != Reason.DISK_FULL && reason != Reason.MEMORY_FULL;
    }
}
