package io.ruthven.kafka.publish;

import io.ruthven.client.RuthvenClient;
import io.ruthven.kafka.Connector;
import io.ruthven.kafka.ConnectorException;
import io.ruthven.kafka.HistoryCheck;
import io.ruthven.kafka.KafkaSettings;
import io.ruthven.kafka.Progress;
import io.ruthven.kafka.Topic;
import io.ruthven.protocol.history.HistoryFilter;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes each range of log positions to a topic in one transaction, together with the position to resume after. */
public final class BookingPublisher extends Connector {
    private static final Logger LOG = LoggerFactory.getLogger(BookingPublisher.class);
    private static final HistoryFilter ALL_ENTRIES = HistoryFilter.ofRows(0, 0, true);
    private static final long MAX_TRANSACTION_POSITIONS = 250_000;
    private static final long IDLE_DELAY_NS = 20_000_000;
    private static final long TOPIC_CHECK_INTERVAL_NS = 1_000_000_000;

    /** Kafka deletes an offset that has not been committed for {@code offsets.retention.minutes}. */
    private static final long MAX_COMMIT_INTERVAL_NS = 60_000_000_000L;

    private final PublishOptions options;
    private long position;
    private long recordCount;

    public BookingPublisher(KafkaSettings settings, Supplier<RuthvenClient> clientFactory, PublishOptions options) {
        super(settings, clientFactory);
        this.options = options;
    }

    /** Returns the last position that is known to be published. Valid after {@link #run} has ended. */
    public long getPosition() {
        return position;
    }

    /** Returns the number of records in the transactions that this process saw commit. */
    public long getRecordCount() {
        return recordCount;
    }

    @Override
    protected void runSession(RuthvenClient client) {
        try (Topic topic = new Topic(getSettings(), options.topic());
                TransactionWriter writer = new TransactionWriter(getSettings(), options)) {
            if (options.lastPosition() == PublishOptions.UNBOUNDED) {
                enableRetries();
            }
            publishPositions(client, topic, writer, resumeProgress(client, topic, writer));
        }
    }

    private Progress resumeProgress(RuthvenClient client, Topic topic, TransactionWriter writer) {
        Progress stored = writer.recoverProgress().orElse(null);
        long lastPosition = HistoryCheck.fetchLastPosition(client);
        // Kafka deletes the offsets of a deleted topic, but not at once.
        if (stored == null || !stored.topicId().equals(topic.getId())) {
            return startTopic(client, topic, writer, lastPosition);
        }
        Progress progress = HistoryCheck.removeLostPoints(client, stored);
        if (progress.getOffset() == stored.getOffset()) {
            return progress;
        }
        if (!options.rewindsAfterRestore()) {
            throw new ConnectorException(
                    "the cluster was restored or replaced: topic " + topic.getName()
                            + " has positions up to " + stored.getOffset() + ", and those above " + progress.getOffset()
                            + " may be undone; publish to a new topic, or pass --rewind-after-restore if its readers handle the notice");
        }
        LOG.warn(
                "The cluster was restored; rewinding from position {} to {}", stored.getOffset(), progress.getOffset());
        writer.beginTransaction();
        writer.sendRecord(RecordEncoder.encodeRewind(progress.getOffset(), progress.clusterId()));
        recordCount += writer.commitTransaction(progress);
        return progress;
    }

    /** Commits the start before any record, so that an aborted first transaction cannot look like lost progress. */
    private Progress startTopic(RuthvenClient client, Topic topic, TransactionWriter writer, long lastPosition) {
        if (topic.fetchOffsets(OffsetSpec.latest()).values().stream().anyMatch(offset -> offset > 0)) {
            throw new ConnectorException(
                    "topic " + topic.getName() + " is not empty, but group " + options.groupId()
                            + " has no position for it: another program wrote it, or the position has expired; publish to a new topic");
        }
        if (options.afterPosition() > lastPosition) {
            throw new ConnectorException(
                    "--after " + options.afterPosition() + " is beyond the last log position " + lastPosition);
        }
        Progress progress = Progress.startAt(topic.getId(), 0);
        if (options.afterPosition() > 0) {
            // A restore can undo this position too.
            progress = progress.advanceTo(
                    options.afterPosition(), HistoryCheck.findTokenAt(client, options.afterPosition()));
        }
        writer.beginTransaction();
        writer.commitTransaction(progress);
        return progress;
    }

    private void publishPositions(RuthvenClient client, Topic topic, TransactionWriter writer, Progress start) {
        Progress progress = start;
        position = progress.getOffset();
        LOG.info("Publishing to {} after position {}", topic.getName(), position);
        long lastCommitNs = System.nanoTime();
        long lastTopicCheckNs = lastCommitNs;
        while (!isStopRequested() && position < options.lastPosition()) {
            if (System.nanoTime() - lastTopicCheckNs >= TOPIC_CHECK_INTERVAL_NS) {
                topic.checkUnchanged();
                lastTopicCheckNs = System.nanoTime();
            }
            long endPosition = Math.min(
                    Math.min(HistoryCheck.fetchLastPosition(client), options.lastPosition()),
                    position + MAX_TRANSACTION_POSITIONS);
            if (endPosition <= position && System.nanoTime() - lastCommitNs < MAX_COMMIT_INTERVAL_NS) {
                LockSupport.parkNanos(IDLE_DELAY_NS);
                continue;
            }
            writer.beginTransaction();
            if (endPosition > position) {
                client.getHistoryClient()
                        .scanRange(
                                position + 1,
                                endPosition,
                                ALL_ENTRIES,
                                RecordEncoder::encodeEntries,
                                records -> records.forEach(writer::sendRecord));
                progress = progress.advanceTo(endPosition, HistoryCheck.findTokenAt(client, endPosition));
            }
            recordCount += writer.commitTransaction(progress);
            position = progress.getOffset();
            lastCommitNs = System.nanoTime();
        }
    }
}
