package io.ruthven.faults.workload;

import io.ruthven.client.RuthvenClient;
import io.ruthven.faults.check.History;
import io.ruthven.faults.check.Outcome;
import io.ruthven.faults.check.Row;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.wire.RequestFailedException;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** A client that records each result and read. It tracks its own acknowledgements rather than trust the client's. */
final class RecordingClient {
    private static final int MAX_CONCURRENT_READS = 4;
    private static final Set<Reason> TRANSIENT_REASONS = EnumSet.of(
            Reason.TIMEOUT,
            Reason.NO_QUORUM,
            Reason.OVERLOADED,
            Reason.DISK_FULL,
            Reason.MEMORY_FULL,
            Reason.ORIGINAL_NOT_FOUND);

    private final String name;
    private final RuthvenClient client;
    private final Recorder recorder;
    private final AtomicLong acknowledgedPosition = new AtomicLong();
    private final Semaphore readPermits = new Semaphore(MAX_CONCURRENT_READS);
    private long lastAcknowledgementNs;

    RecordingClient(String name, RuthvenClient client, Recorder recorder) {
        this.name = name;
        this.client = client;
        this.recorder = recorder;
    }

    RuthvenClient getClient() {
        return client;
    }

    /** Blocks while the client is full. {@code callback} runs on the client's event loop. */
    void submitCommand(Command command, int operationId, boolean isAltered, Consumer<Outcome> callback) {
        byte[] bytes = command.toBytes();
        client.submit(bytes, 0, bytes.length, operationId, (token, status, reason, position) -> {
            Outcome outcome = new Outcome((int) token, isAltered, convertStatus(status, reason), position);
            recorder.outcomes.appendOutcome(outcome);
            if (outcome.isAcknowledged()) {
                long nowNs = System.nanoTime();
                if (acknowledgedPosition.getAndAccumulate(position, Math::max) > 0) {
                    recorder.longestGapNs.accumulate(nowNs - lastAcknowledgementNs);
                }
                lastAcknowledgementNs = nowNs;
                recorder.observedPosition.accumulate(position);
            }
            recorder.countEvent(
                    reason == Reason.NONE ? status.getLabel() : status.getLabel() + ":" + reason.getLabel());
            callback.accept(outcome);
        });
    }

    /** Starts a read, unless {@link #MAX_CONCURRENT_READS} are in progress. */
    @SuppressWarnings("FutureReturnValueIgnored") // Both outcomes are recorded.
    void startRead(int accountId) {
        if (!readPermits.tryAcquire()) {
            return;
        }
        long minPosition = acknowledgedPosition.get();
        // A callback that is attached on the event loop runs in the order of completion.
        client.getLoop()
                .execute(() -> client.readPositions(accountId).whenComplete((answer, failure) -> {
                    readPermits.release();
                    if (failure != null) {
                        recorder.countEvent("read_failed:"
                                + RequestFailedException.fromCause(failure).getCode());
                        return;
                    }
                    String rows = Row.formatRows(answer.value().stream()
                            .map(row -> new Row(row.accountId(), row.instrumentId(), row.quantity(), row.cash())));
                    recorder.reads.add(new History.Read(name, minPosition, accountId, answer.position(), rows));
                    recorder.observedPosition.accumulate(answer.position());
                    recorder.countEvent("read");
                }));
    }

    private static Outcome.Status convertStatus(Status status, Reason reason) {
        return switch (status) {
            case APPLIED -> Outcome.Status.APPLIED;
            case DUPLICATE -> Outcome.Status.DUPLICATE;
            case CONFLICT -> Outcome.Status.CONFLICT;
            case REJECTED -> TRANSIENT_REASONS.contains(reason) ? Outcome.Status.REFUSED : Outcome.Status.INVALID;
            case UNKNOWN -> TRANSIENT_REASONS.contains(reason) ? Outcome.Status.UNKNOWN : Outcome.Status.INVALID;
        };
    }
}
