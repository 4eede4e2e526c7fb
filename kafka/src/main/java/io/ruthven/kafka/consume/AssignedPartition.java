package io.ruthven.kafka.consume;

import io.ruthven.client.HistoryToken;
import io.ruthven.csv.booking.UnknownNames;
import io.ruthven.kafka.ConnectorException;
import io.ruthven.kafka.Progress;
import io.ruthven.kafka.consume.ParsedRecord.EncodedCommand;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One partition during one assignment. Each record before {@link #nextOffset} is booked or is a dead letter. */
final class AssignedPartition {
    private static final Logger LOG = LoggerFactory.getLogger(AssignedPartition.class);

    /** These say nothing about the record, so it is submitted again. */
    private static final Set<Reason> TRANSIENT_REASONS = Set.of(
            Reason.TIMEOUT,
            Reason.NO_QUORUM,
            Reason.OVERLOADED,
            Reason.DISK_FULL,
            Reason.MEMORY_FULL,
            Reason.CLIENT_CLOSED,
            Reason.NOT_BOOTSTRAPPED,
            Reason.HISTORY_CONFLICT,
            Reason.OUT_OF_ORDER);

    record DeadLetter(ConsumerRecord<byte[], byte[]> source, String error) {}

    private final TopicPartition id;
    private final boolean acceptsDeadLetters;
    private final long endOffset;
    private final ConsumeCounts counts;
    private final Queue<SubmittedBatch> batches = new ArrayDeque<>();
    private final List<DeadLetter> deadLetters = new ArrayList<>();
    private Progress progress;
    private long committedOffset;
    private long nextOffset;
    private Optional<Integer> leaderEpoch = Optional.empty();
    private boolean hasSkippedClosedDate;
    private @Nullable String stopCause;

    /** {@code start} precedes {@code committedOffset} after a rewind. {@code endOffset} is where a bounded run ends. */
    AssignedPartition(
            TopicPartition id,
            long committedOffset,
            Progress start,
            long endOffset,
            boolean acceptsDeadLetters,
            ConsumeCounts counts) {
        this.id = id;
        this.progress = start;
        this.committedOffset = committedOffset;
        this.endOffset = endOffset;
        this.acceptsDeadLetters = acceptsDeadLetters;
        this.counts = counts;
        nextOffset = start.getOffset();
    }

    TopicPartition getId() {
        return id;
    }

    void addBatch(SubmittedBatch batch) {
        batches.add(batch);
    }

    /** Advances past the batches that have all their results. Throws a retryable exception for a transient one. */
    void acceptResults() {
        while (!batches.isEmpty() && batches.peek().isComplete()) {
            SubmittedBatch batch = batches.remove();
            Iterator<Result> results = batch.iterateResults();
            for (ParsedRecord record : batch.getRecords()) {
                if (!acceptRecord(record, results)) {
                    nextOffset = record.source().offset();
                    leaderEpoch = Optional.empty();
                    batches.clear();
                    return;
                }
            }
            nextOffset = batch.getNextOffset().offset();
            leaderEpoch = batch.getNextOffset().leaderEpoch();
        }
    }

    void stop(String cause) {
        stopCause = id + " is stopped: " + cause;
        LOG.error("{}", stopCause);
    }

    /** Returns null while the partition is being read. */
    @Nullable
    String getStopCause() {
        return stopCause;
    }

    boolean isFinished() {
        return stopCause != null || nextOffset >= endOffset;
    }

    boolean hasUncommittedRecords() {
        return nextOffset != committedOffset || nextOffset != progress.getOffset();
    }

    /** Returns the dead letters that must be committed together with {@link #createCommit}. */
    List<DeadLetter> getDeadLetters() {
        return deadLetters;
    }

    /** {@code token} must have been taken after {@link #acceptResults}. */
    OffsetAndMetadata createCommit(HistoryToken token) {
        return new OffsetAndMetadata(
                nextOffset, leaderEpoch, advanceProgress(token).formatMetadata());
    }

    void recordCommit(HistoryToken token) {
        progress = advanceProgress(token);
        committedOffset = nextOffset;
        counts.deadLetterCount += deadLetters.size();
        deadLetters.clear();
    }

    private Progress advanceProgress(HistoryToken token) {
        return nextOffset == progress.getOffset() ? progress : progress.advanceTo(nextOffset, token);
    }

    /** Returns false if the partition stops at this record. */
    private boolean acceptRecord(ParsedRecord record, Iterator<Result> results) {
        long offset = record.source().offset();
        String error = record.error();
        int fillIndex = 0;
        for (EncodedCommand command : record.commands()) {
            Result decided = results.next();
            if (TRANSIENT_REASONS.contains(decided.reason())) {
                throw new ConnectorException("the Ruthven cluster: " + describeResult(decided), true);
            }
            // A wrong credential would otherwise send the whole topic to the dead letters.
            if (decided.reason() == Reason.FORBIDDEN) {
                stop("offset " + offset + ": " + describeResult(decided) + "; use a credential that may book it");
                return false;
            }
            if (!countResult(decided, command.fillCount(), offset)) {
                String description = (record.commands().size() > 1 ? "fills[" + fillIndex + "]: " : "")
                        + describeResult(UnknownNames.convertResult(decided, command.nameReason()));
                error = error == null ? description : error + "; " + description;
            }
            fillIndex += command.fillCount();
        }
        if (error != null && !acceptsDeadLetters) {
            stop("offset " + offset + ": " + error + "; remove the cause or pass --dead-letter-topic, and restart");
            return false;
        }
        if (error != null) {
            deadLetters.add(new DeadLetter(record.source(), error));
        }
        return true;
    }

    /** Returns false if the command is not booked and needs an operator. */
    private boolean countResult(Result result, int fillCount, long offset) {
        if (result.status() == Status.APPLIED) {
            counts.appliedCount += fillCount;
        } else if (result.status() == Status.DUPLICATE) {
            counts.duplicateCount += fillCount;
        } else if (result.reason() == Reason.DATE_CLOSED && offset < progress.uncertainEnd()) {
            if (!hasSkippedClosedDate) {
                LOG.warn(
                        "{}: skipping the fills of closed trade dates from offset {} to before {}, which were read before the restore",
                        id,
                        offset,
                        progress.uncertainEnd());
            }
            hasSkippedClosedDate = true;
            counts.closedDateCount += fillCount;
        } else {
            return false;
        }
        return true;
    }

    private static String describeResult(Result result) {
        return result.status().getLabel() + ": " + result.reason().getLabel() + " ("
                + result.reason().getDescription() + ")";
    }
}
