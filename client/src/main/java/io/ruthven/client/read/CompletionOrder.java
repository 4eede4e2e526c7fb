package io.ruthven.client.read;

import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Completes concurrent reads in the order of their positions, although their copies are at different positions. An answer
 * waits only for the reads that started before the client had seen its position, so no read is repeated.
 */
final class CompletionOrder {
    private static final class PendingRead {
        final long minPosition;

        PendingRead(long minPosition) {
            this.minPosition = minPosition;
        }
    }

    private record AnsweredRead(ReadAnswer answer, CompletableFuture<ReadAnswer> result) {}

    private final Set<PendingRead> pendingReads = new LinkedHashSet<>();
    private final Queue<AnsweredRead> answeredReads =
            new PriorityQueue<>(Comparator.comparingLong(read -> read.answer.position()));

    /** {@code minPosition} is a lower bound of the answer's position, and at least that of all earlier calls and answers. */
    CompletableFuture<ReadAnswer> addRead(long minPosition, CompletableFuture<ReadAnswer> source) {
        PendingRead pending = new PendingRead(minPosition);
        pendingReads.add(pending);
        CompletableFuture<ReadAnswer> result = new CompletableFuture<>();
        var unused = source.whenComplete((answer, error) -> {
            pendingReads.remove(pending);
            if (error == null) {
                answeredReads.add(new AnsweredRead(answer, result));
            } else {
                result.completeExceptionally(error);
            }
            completeReads();
        });
        return result;
    }

    private void completeReads() {
        while (!answeredReads.isEmpty()
                && (pendingReads.isEmpty()
                        || answeredReads.element().answer.position()
                                <= pendingReads.iterator().next().minPosition)) {
            AnsweredRead read = answeredReads.remove();
            read.result.complete(read.answer);
        }
    }
}
