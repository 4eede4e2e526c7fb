package io.ruthven.faults.workload;

import io.ruthven.faults.check.History;
import io.ruthven.faults.check.Operation;
import io.ruthven.faults.check.Outcome;
import io.ruthven.faults.check.Script;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Sends a script's operations through their gateways. One with an unknown result is retried through other gateways until
 * it is acknowledged. One that was refused is not, so that the checker can verify that it had no effect.
 */
final class OperationSender {
    private static final int MAX_OPERATIONS_PER_CALL = 10_000;

    // One operation in each of these counts causes the extra request. They are primes, so every gateway has its turn.
    private static final int OPERATIONS_PER_CONCURRENT_REPEAT = 499;
    private static final int OPERATIONS_PER_OLD_REPEAT = 997;
    private static final int OPERATIONS_PER_CONFLICT = 1999;
    private static final int OPERATIONS_PER_READ = 503;

    private final Script script;
    private final CommandFactory commands;
    private final List<RecordingClient> gateways;
    private final Recorder recorder;
    private final SplittableRandom random;
    private final AtomicInteger nextId = new AtomicInteger();

    /** Submissions that results call for. An event loop cannot make them itself, because they may block. */
    private final Queue<Runnable> followUps = new ConcurrentLinkedQueue<>();

    /** The number of submissions without a result, plus that of unfinished follow-ups. */
    private final AtomicInteger pendingCount = new AtomicInteger();

    OperationSender(Script script, List<RecordingClient> gateways, Recorder recorder) {
        this.script = script;
        this.gateways = gateways;
        this.recorder = recorder;
        commands = new CommandFactory(script);
        random = new SplittableRandom(script.seed());
    }

    int getOperationCount() {
        return nextId.get();
    }

    int getPendingCount() {
        return pendingCount.get();
    }

    /** Sends the follow-ups, then some of the operations below {@code dueCount}. One thread at a time may call it. */
    void sendOperations(long dueCount) {
        for (int count = 0; count < MAX_OPERATIONS_PER_CALL && !followUps.isEmpty(); count++) {
            followUps.remove().run();
            pendingCount.decrementAndGet();
        }
        recorder.frontiers.add(new History.Frontier(recorder.observedPosition.get(), nextId.get()));
        for (int count = 0; count < MAX_OPERATIONS_PER_CALL && nextId.get() < dueCount; count++) {
            int id = nextId.getAndIncrement();
            submitOperation(gateways.get(script.getGatewayIndex(id)), id, this::onFirstOutcome);
            if (id % OPERATIONS_PER_CONCURRENT_REPEAT == 0) {
                submitOperation(drawGateway(), id, this::retryIfUnknown);
            }
            if (id % OPERATIONS_PER_OLD_REPEAT == 0) {
                submitOperation(drawGateway(), random.nextInt(id + 1), this::retryIfUnknown);
            }
        }
    }

    /** Sends the next operation through {@code client}, and afterwards through a gateway. Thread-safe. */
    CompletableFuture<Outcome> sendProbe(RecordingClient client) {
        CompletableFuture<Outcome> result = new CompletableFuture<>();
        submitOperation(client, nextId.getAndIncrement(), outcome -> {
            retryUntilAcknowledged(outcome.operationId());
            result.complete(outcome);
        });
        return result;
    }

    private void onFirstOutcome(Outcome outcome) {
        int id = outcome.operationId();
        if (!outcome.isAcknowledged()) {
            retryIfUnknown(outcome);
        } else if (id % OPERATIONS_PER_CONFLICT == 0) {
            addFollowUp(() -> submitAlteredFill(id));
        } else if (id % OPERATIONS_PER_READ == 0 && script.getOperation(id) instanceof Operation.Fill fill) {
            // Followers are least likely to have applied a fill immediately after its acknowledgement.
            gateways.get(script.getGatewayIndex(id)).startRead(fill.accountId());
        }
    }

    private void retryIfUnknown(Outcome outcome) {
        if (outcome.status() == Outcome.Status.UNKNOWN) {
            retryUntilAcknowledged(outcome.operationId());
        }
    }

    private void retryUntilAcknowledged(int id) {
        if (script.getOperation(id) instanceof Operation.Reversal reversal) {
            retryUntilAcknowledged(reversal.originalId());
        }
        addFollowUp(() -> submitOperation(drawGateway(), id, outcome -> {
            if (outcome.status() == Outcome.Status.UNKNOWN || outcome.status() == Outcome.Status.REFUSED) {
                retryUntilAcknowledged(id);
            }
        }));
    }

    private void submitOperation(RecordingClient client, int id, Consumer<Outcome> callback) {
        pendingCount.incrementAndGet();
        client.submitCommand(commands.createCommand(id), id, false, outcome -> {
            callback.accept(outcome);
            pendingCount.decrementAndGet();
        });
    }

    private void submitAlteredFill(int id) {
        commands.createAlteredFill(id).ifPresent(command -> {
            pendingCount.incrementAndGet();
            drawGateway().submitCommand(command, id, true, outcome -> pendingCount.decrementAndGet());
        });
    }

    private void addFollowUp(Runnable followUp) {
        pendingCount.incrementAndGet();
        followUps.add(followUp);
    }

    private RecordingClient drawGateway() {
        return gateways.get(random.nextInt(gateways.size()));
    }
}
