package io.ruthven.faults.workload;

import io.ruthven.client.RuthvenClient;
import io.ruthven.faults.check.Outcome;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAccumulator;

/** A client that records each result and read. It tracks its own acknowledgements rather than trust the client's. */
final class RecordingClient {
    private static final int MAX_CONCURRENT_READS = 4;

    private final int index;
    private final String name;
    private final RuthvenClient client;
    private final Recorder recorder;
    private final AtomicLong acknowledgedPosition = new AtomicLong();
    private final Semaphore readPermits = new Semaphore(MAX_CONCURRENT_READS);
    private final LongAccumulator longestGapNs = new LongAccumulator(Math::max, 0);
    private long lastAcknowledgementNs;

    RecordingClient(String name, RuthvenClient client, Recorder recorder) {
        index = recorder.allocateClientIndex();
        this.name = name;
        this.client = client;
        this.recorder = recorder;
    }

    String getName() {
        return name;
    }

    RuthvenClient getClient() {
        return client;
    }

    long getAcknowledgedPosition() {
        return acknowledgedPosition.get();
    }

    /** Returns the longest time between two acknowledgements that ended since the previous call. */
    long takeLongestGapNs() {
        return longestGapNs.getThenReset();
    }

    /** Blocks while the client is full. */
    void submitCommand(Submission submission) {
        byte[] bytes = submission.command().toBytes();
        client.submit(bytes, 0, bytes.length, 0, (token, status, reason, position) -> {
            Outcome outcome = recorder.recordResult(index, submission, status, reason, position);
            if (outcome.isAcknowledged()) {
                long nowNs = System.nanoTime();
                if (acknowledgedPosition.getAndAccumulate(position, Math::max) > 0) {
                    longestGapNs.accumulate(nowNs - lastAcknowledgementNs);
                }
                lastAcknowledgementNs = nowNs;
            }
            submission.callback().accept(outcome);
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
                        recorder.recordValidRequestFailure("read", failure, "");
                        return;
                    }
                    recorder.recordRead(name, minPosition, accountId, answer);
                }));
    }
}
