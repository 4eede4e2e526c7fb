package io.ruthven.faults.workload;

import io.ruthven.faults.check.History;
import io.ruthven.faults.check.Operation;
import io.ruthven.faults.check.Outcome;
import io.ruthven.faults.check.Script;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;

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
    private static final int OPERATIONS_PER_HTTP_FILL = 251;
    private static final int OPERATIONS_PER_CONCURRENT_CONFLICT = 307;
    private static final int OPERATIONS_PER_DENSE_COPY = 7;

    // A leader's session threads answer copies only while these are frequent, so each period has both conditions.
    private static final int COPY_PERIOD = 400_000;
    private static final int DENSE_COPY_LENGTH = 250_000;

    private final Script script;
    private final CommandFactory commands;
    private final List<RecordingClient> gateways;
    private final HttpGateway httpGateway;
    private final Recorder recorder;
    private final SplittableRandom random;
    private final AtomicInteger nextId = new AtomicInteger();

    /** Submissions that results call for. An event loop cannot make them itself, because they may block. */
    private final Queue<Runnable> followUps = new ConcurrentLinkedQueue<>();

    /** The number of submissions without a result, plus that of unfinished follow-ups. */
    private final AtomicInteger pendingCount = new AtomicInteger();

    OperationSender(Script script, List<RecordingClient> gateways, HttpGateway httpGateway, Recorder recorder) {
        this.httpGateway = httpGateway;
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
            sendOperation(nextId.getAndIncrement());
        }
    }

    /** Sends the next operation through {@code client}, and afterwards through a gateway. Thread-safe. */
    CompletableFuture<Outcome> sendProbe(RecordingClient client) {
        CompletableFuture<Outcome> result = new CompletableFuture<>();
        client.submitCommand(createSubmission(nextId.getAndIncrement(), false, outcome -> {
            retryUntilDefinite(outcome.operationId(), false);
            result.complete(outcome);
        }));
        return result;
    }

    /** Resends {@code count} consecutive operations of one gateway, half of the time its latest. Thread-safe. */
    void replayOperations(RecordingClient replayClient, int gatewayIndex, int count, SplittableRandom replayRandom) {
        int sentCount = nextId.get() / gateways.size();
        int endIndex = replayRandom.nextBoolean() ? sentCount : replayRandom.nextInt(sentCount + 1);
        for (int index = Math.max(0, endIndex - count); index < endIndex; index++) {
            replayClient.submitCommand(
                    createSubmission(index * gateways.size() + gatewayIndex, false, this::retryIfUnknown));
        }
        recorder.countEvent("replay");
    }

    private void sendOperation(int id) {
        Operation operation = script.getOperation(id);
        boolean isHttp = id % OPERATIONS_PER_HTTP_FILL == 0 && operation instanceof Operation.Fill;
        if (isHttp) {
            httpGateway.enqueueFill(createSubmission(id, false, this::retryIfUnknown));
        } else {
            gateways.get(script.getGatewayIndex(id))
                    .submitCommand(createSubmission(
                            id, operation, false, getExpectedRejection(operation), this::onFirstOutcome));
        }
        if (operation instanceof Operation.EarlyFill early) {
            sendAfterDefinition(id, early);
        }
        if (id % OPERATIONS_PER_CONCURRENT_REPEAT == 0
                || operation instanceof Operation.InvalidFill
                || (id % COPY_PERIOD < DENSE_COPY_LENGTH && id % OPERATIONS_PER_DENSE_COPY == 0)) {
            if (random.nextBoolean()) {
                sendCopy(id, false);
            } else {
                addFollowUp(() -> sendCopy(id, false));
            }
        }
        if (id % OPERATIONS_PER_CONCURRENT_CONFLICT == 0) {
            sendAlteredCopy(id);
        }
        if (id % OPERATIONS_PER_OLD_REPEAT == 0) {
            sendCopy(random.nextInt(id + 1), false);
        }
    }

    /** A copy that follows the account's definition must not receive the rejection of an earlier copy. */
    private void sendAfterDefinition(int id, Operation.EarlyFill early) {
        RecordingClient gateway = drawGateway();
        CompletableFuture<Boolean> isDefined = gateway.getClient()
                .submit(CommandFactory.createAccount(early.fill().accountId()))
                .thenApply(Result::isSuccess);
        gateway.submitCommand(createSubmission(
                id,
                early,
                false,
                reason -> reason == Reason.UNKNOWN_ACCOUNT && !isDefined.getNow(false),
                this::retryUnlessDefinite));
    }

    private void onFirstOutcome(Outcome outcome) {
        int id = outcome.operationId();
        if (!outcome.isAcknowledged()) {
            retryIfUnknown(outcome);
        } else if (id % OPERATIONS_PER_CONFLICT == 0) {
            addFollowUp(() -> sendAlteredCopy(id));
        } else if (id % OPERATIONS_PER_READ == 0 && script.getOperation(id) instanceof Operation.Fill fill) {
            // Followers are least likely to have applied a fill immediately after its acknowledgement.
            gateways.get(script.getGatewayIndex(id)).startRead(fill.accountId());
        }
    }

    private void retryIfUnknown(Outcome outcome) {
        if (outcome.status() == Outcome.Status.UNKNOWN) {
            retryUntilDefinite(outcome.operationId(), outcome.isAltered());
        }
    }

    /** After an unknown result, a refusal is not definite: the earlier submission may still apply. */
    private void retryUnlessDefinite(Outcome outcome) {
        if (outcome.status() == Outcome.Status.UNKNOWN || outcome.status() == Outcome.Status.REFUSED) {
            retryUntilDefinite(outcome.operationId(), outcome.isAltered());
        }
    }

    private void retryUntilDefinite(int id, boolean isAltered) {
        Operation operation = script.getOperation(id);
        if (operation instanceof Operation.Reversal reversal) {
            retryUntilDefinite(reversal.originalId(), false);
        }
        if (operation instanceof Operation.EarlyFill early) {
            addFollowUp(() -> sendAfterDefinition(id, early));
        } else if (!(operation instanceof Operation.InvalidFill)) {
            addFollowUp(() -> drawGateway().submitCommand(createSubmission(id, isAltered, this::retryUnlessDefinite)));
        }
    }

    private void sendAlteredCopy(int id) {
        if (script.getOperation(id) instanceof Operation.Fill) {
            sendCopy(id, true);
        }
    }

    private void sendCopy(int id, boolean isAltered) {
        drawGateway().submitCommand(createSubmission(id, isAltered, this::retryIfUnknown));
    }

    private Submission createSubmission(int id, boolean isAltered, Consumer<Outcome> callback) {
        Operation operation = script.getOperation(id);
        return createSubmission(id, operation, isAltered, getExpectedRejection(operation), callback);
    }

    private Submission createSubmission(
            int id,
            Operation operation,
            boolean isAltered,
            Predicate<Reason> isExpectedRejection,
            Consumer<Outcome> callback) {
        pendingCount.incrementAndGet();
        Command command =
                commands.createCommand(id, isAltered ? ((Operation.Fill) operation).negateQuantity() : operation);
        return new Submission(id, isAltered, command, isExpectedRejection, outcome -> {
            callback.accept(outcome);
            pendingCount.decrementAndGet();
        });
    }

    private static Predicate<Reason> getExpectedRejection(Operation operation) {
        if (operation instanceof Operation.InvalidFill) {
            return reason -> reason == Reason.UNKNOWN_INSTRUMENT;
        }
        if (operation instanceof Operation.EarlyFill) {
            return reason -> reason == Reason.UNKNOWN_ACCOUNT;
        }
        return operation instanceof Operation.Reversal
                ? reason -> reason == Reason.ORIGINAL_NOT_FOUND
                : reason -> false;
    }

    private void addFollowUp(Runnable followUp) {
        pendingCount.incrementAndGet();
        followUps.add(followUp);
    }

    private RecordingClient drawGateway() {
        return gateways.get(random.nextInt(gateways.size()));
    }
}
