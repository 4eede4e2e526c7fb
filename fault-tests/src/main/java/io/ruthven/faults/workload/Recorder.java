package io.ruthven.faults.workload;

import io.ruthven.client.Versioned;
import io.ruthven.faults.check.ChangeLog;
import io.ruthven.faults.check.History;
import io.ruthven.faults.check.Outcome;
import io.ruthven.faults.check.Row;
import io.ruthven.faults.check.Script;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.PositionRow;
import io.ruthven.protocol.wire.RequestFailedException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The growing parts of a {@link History}, and counters of events for the report. Thread-safe. */
final class Recorder {
    private static final int MIN_KEPT_CUT_COUNT = 3;

    final OutcomeLog outcomes = new OutcomeLog();
    final Queue<History.Frontier> frontiers = new ConcurrentLinkedQueue<>();
    final Queue<History.Read> reads = new ConcurrentLinkedQueue<>();
    final Queue<History.Scan> scans = new ConcurrentLinkedQueue<>();
    final List<History.Cut> cuts = new CopyOnWriteArrayList<>();
    final Queue<History.Refetch> refetches = new ConcurrentLinkedQueue<>();
    final Queue<History.MinorityRequest> minorityRequests = new ConcurrentLinkedQueue<>();
    final Queue<History.CutTime> cutTimes = new ConcurrentLinkedQueue<>();
    final Queue<History.Extract> extracts = new ConcurrentLinkedQueue<>();
    final Queue<History.Archive> archives = new ConcurrentLinkedQueue<>();
    final Queue<ChangeLog> changeLogs = new ConcurrentLinkedQueue<>();
    final Queue<History.Denial> denials = new ConcurrentLinkedQueue<>();
    final Queue<History.Outage> outages = new ConcurrentLinkedQueue<>();

    /** The highest position through which a deletion of history has been requested. */
    final LongAccumulator deletedPosition = new LongAccumulator(Math::max, 0);

    /** The highest position in any result, read or cut. */
    final LongAccumulator observedPosition = new LongAccumulator(Math::max, 0);

    /** The sources of the script that have an acknowledged fill. */
    final Set<Integer> startedSources = ConcurrentHashMap.newKeySet();

    private final Queue<String> unexpectedFailures = new ConcurrentLinkedQueue<>();
    private final Map<String, LongAdder> counters = new ConcurrentHashMap<>();
    private final AtomicInteger clientCount = new AtomicInteger();

    int allocateClientIndex() {
        return clientCount.getAndIncrement();
    }

    Outcome recordResult(int clientIndex, Submission submission, Status status, Reason reason, long position) {
        Outcome outcome = submission.createOutcome(clientIndex, status, reason, position);
        outcomes.appendOutcome(outcome);
        if (outcome.isAcknowledged()) {
            observedPosition.accumulate(position);
            if (submission.command() instanceof Fill fill) {
                startedSources.add(fill.id().source());
            }
        }
        countEvent(reason == Reason.NONE ? status.getLabel() : status.getLabel() + ":" + reason.getLabel());
        return outcome;
    }

    void recordRead(String clientName, long minPosition, int accountId, Versioned<List<PositionRow>> answer) {
        recordRead(
                clientName,
                minPosition,
                accountId,
                answer.position(),
                answer.value().stream()
                        .map(row -> new Row(row.accountId(), row.instrumentId(), row.quantity(), row.cash())));
    }

    void recordRead(String clientName, long minPosition, int accountId, long position, Stream<Row> rows) {
        reads.add(new History.Read(clientName, minPosition, accountId, position, Row.formatRows(rows)));
        observedPosition.accumulate(position);
        countEvent("read");
    }

    void recordScan(History.Scan scan) {
        scans.add(scan);
        observedPosition.accumulate(scan.position());
        countEvent("scan");
    }

    /** Returns whether {@code failure} is permanent. A replica may be unavailable, but may deny only deleted history. */
    boolean recordFailure(String requestName, long position, CompletionException failure) {
        ErrorCode code = RequestFailedException.fromCause(failure).getCode();
        countEvent(requestName + "_failed:" + code);
        if (!code.isRetryable()) {
            denials.add(new History.Denial(
                    requestName + " " + code + ": " + failure.getMessage(), position, deletedPosition.get()));
        }
        return !code.isRetryable();
    }

    /** Does {@link #recordFailure} for the newest of {@code cutCount} cuts, which shard servers may drop for three newer ones. */
    void recordShardedFailure(String requestName, long position, int cutCount, CompletionException failure) {
        // One more cut may be in progress.
        if (cuts.size() + 1 - cutCount >= MIN_KEPT_CUT_COUNT
                && RequestFailedException.fromCause(failure).getCode() == ErrorCode.CUT_EXPIRED) {
            countEvent(requestName + "_overtaken");
        } else {
            var unused = recordFailure(requestName, position, failure);
        }
    }

    /** Records the failure of a valid request, which only an unavailable cluster excuses. {@code failure} may be null. */
    void recordValidRequestFailure(String requestName, @Nullable Throwable failure, String message) {
        boolean isUnavailable = Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
                        .anyMatch(cause -> cause instanceof RequestFailedException requestFailure
                                && requestFailure.getCode().isRetryable())
                || Submission.TRANSIENT_REASONS.stream()
                        .map(Reason::getDescription)
                        .anyMatch(message::contains);
        countEvent(requestName + (isUnavailable ? "_unavailable" : "_failed"));
        if (!isUnavailable) {
            recordUnexpectedFailure(requestName + ": " + failure + ": " + message);
        }
    }

    void recordUnexpectedFailure(String description) {
        unexpectedFailures.add(description);
    }

    void countEvent(String name) {
        counters.computeIfAbsent(name, key -> new LongAdder()).increment();
    }

    SortedMap<String, Long> getEventCounts() {
        SortedMap<String, Long> counts = new TreeMap<>();
        counters.forEach((name, counter) -> counts.put(name, counter.sum()));
        return counts;
    }

    History buildHistory(Script script, int operationCount) {
        return new History(
                script,
                operationCount,
                outcomes,
                List.copyOf(frontiers),
                List.copyOf(reads),
                List.copyOf(scans),
                List.copyOf(cuts),
                List.copyOf(refetches),
                List.copyOf(minorityRequests),
                List.copyOf(cutTimes),
                List.copyOf(extracts),
                List.copyOf(archives),
                List.copyOf(changeLogs),
                List.copyOf(denials),
                List.copyOf(outages),
                List.copyOf(unexpectedFailures));
    }
}
