package io.ruthven.client.load;

import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Pipelines batches, and totals their results in order on the submitting thread. */
final class BatchWindow {
    /** About 3 MB. More would only lengthen the queue in which fills wait. */
    private static final int MAX_PENDING_COUNT = 1024;

    private record PendingBatch(int rowCount, Supplier<String> description, CompletableFuture<Result> result) {}

    private final RuthvenClient client;
    private final Queue<PendingBatch> pending = new ArrayDeque<>();
    private long appliedRowCount;
    private long duplicateRowCount;
    private long failedRowCount;
    private long lastPosition;
    private @Nullable String firstFailure;

    /** The first result that timed out. Later batches get it without being sent, so a load waits for one timeout. */
    private @Nullable Result unknownResult;

    BatchWindow(RuthvenClient client) {
        this.client = client;
    }

    void submitBatch(Command batch, int rowCount, Supplier<String> description) {
        if (pending.size() == MAX_PENDING_COUNT) {
            // Taking half at once lets the client send full frames.
            awaitResults(MAX_PENDING_COUNT / 2);
        }
        pending.add(new PendingBatch(
                rowCount,
                description,
                unknownResult == null ? client.submit(batch) : CompletableFuture.completedFuture(unknownResult)));
    }

    LoadTotals awaitTotals() {
        awaitResults(0);
        return new LoadTotals(appliedRowCount, duplicateRowCount, failedRowCount, firstFailure, lastPosition);
    }

    private void awaitResults(int remainingCount) {
        while (pending.size() > remainingCount) {
            PendingBatch batch = pending.remove();
            Result result = batch.result.join();
            if (result.isSuccess()) {
                appliedRowCount += result.status() == Status.APPLIED ? batch.rowCount : 0;
                duplicateRowCount += result.status() == Status.DUPLICATE ? batch.rowCount : 0;
                lastPosition = Math.max(lastPosition, result.position());
                continue;
            }
            failedRowCount += batch.rowCount;
            if (firstFailure == null) {
                firstFailure = batch.description.get() + ": " + result.status().getLabel() + " ("
                        + result.reason().getLabel() + "): " + result.reason().getDescription();
            }
            if (result.status() == Status.UNKNOWN) {
                unknownResult = result;
            }
        }
    }
}
