package io.ruthven.kafka.consume;

import io.ruthven.client.RuthvenClient;
import io.ruthven.kafka.ConnectorException;
import io.ruthven.kafka.HistoryCheck;
import io.ruthven.kafka.KafkaSettings;
import io.ruthven.kafka.Progress;
import io.ruthven.kafka.Topic;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One membership of the group, with one client of the cluster. It polls while earlier batches wait for their results. */
final class ConsumerSession implements ConsumerRebalanceListener, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ConsumerSession.class);
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(50);
    private static final long COMMIT_INTERVAL_NS = 500_000_000;
    private static final long REMINDER_INTERVAL_NS = 60_000_000_000L;
    private static final String INIT_ADVICE = "; to start from what the topic has now, run 'ruthven kafka init'";

    private final ConsumeOptions options;
    private final RuthvenClient client;
    private final Topic topic;
    private final ConsumeCounts counts;
    private final Consumer<byte[], byte[]> consumer;
    private final OffsetCommitter committer;
    private final RecordParser parser;
    private final Map<TopicPartition, AssignedPartition> partitions = new HashMap<>();

    /** Assigned, and paused until their progress has been compared with the cluster's history. */
    private final Set<TopicPartition> unverifiedPartitions = new HashSet<>();

    private boolean hasAssignment;
    private long lastReminderNs = System.nanoTime();

    ConsumerSession(
            KafkaSettings settings, ConsumeOptions options, RuthvenClient client, Topic topic, ConsumeCounts counts) {
        this.options = options;
        this.client = client;
        this.topic = topic;
        this.counts = counts;
        parser = new RecordParser(client);
        consumer = settings.openConsumer(options.groupId());
        committer = new OffsetCommitter(settings, options, consumer);
    }

    /** Throws {@link ConnectorException} if a partition is stopped at the end. */
    void consumeRecords(BooleanSupplier isStopRequested) {
        consumer.subscribe(List.of(topic.getName()), this);
        long lastCommitNs = System.nanoTime();
        while (!isStopRequested.getAsBoolean() && !(isFinished() && tryCommitAll())) {
            submitRecords(pollRecords());
            startPartitions();
            acceptResults();
            if (System.nanoTime() - lastCommitNs >= COMMIT_INTERVAL_NS) {
                checkServices();
                committer.tryCommit(partitions.values(), HistoryCheck.getToken(client));
                lastCommitNs = System.nanoTime();
            }
        }
        tryCommitAll();
        List<String> stopCauses = listStopCauses();
        if (!stopCauses.isEmpty()) {
            throw new ConnectorException(String.join("\n", stopCauses));
        }
    }

    /** The seek keeps the poll from fetching the committed offset itself, and from failing if there is none. */
    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> assigned) {
        consumer.pause(assigned);
        assigned.forEach(partition -> consumer.seek(partition, 0));
        unverifiedPartitions.addAll(assigned);
        hasAssignment = true;
    }

    /** The next owner repeats what is uncommitted, which takes less time than a commit that waits for results. */
    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> revoked) {
        revoked.forEach(partitions::remove);
        revoked.forEach(unverifiedPartitions::remove);
        hasAssignment &= !partitions.isEmpty();
    }

    @Override
    public void close() {
        try {
            committer.close();
        } finally {
            KafkaSettings.closeConsumer(consumer);
        }
    }

    private ConsumerRecords<byte[], byte[]> pollRecords() {
        try {
            return consumer.poll(POLL_TIMEOUT);
        } catch (OffsetOutOfRangeException e) {
            Map<TopicPartition, Long> firstOffsets = consumer.beginningOffsets(e.partitions());
            e.offsetOutOfRangePartitions()
                    .forEach((id, offset) -> getPartition(id)
                            .stop("gap: offset " + offset
                                    + " was deleted or truncated; the partition now starts at " + firstOffsets.get(id)
                                    + INIT_ADVICE));
            consumer.pause(e.partitions());
            return ConsumerRecords.empty();
        }
    }

    private void submitRecords(ConsumerRecords<byte[], byte[]> records) {
        if (!records.isEmpty()) {
            parser.discardOutdatedNames();
        }
        records.nextOffsets().forEach((id, nextOffset) -> {
            SubmittedBatch batch = new SubmittedBatch(parser.parseRecords(records.records(id)), nextOffset);
            getPartition(id).addBatch(batch);
            batch.submitCommands(client);
        });
    }

    private void acceptResults() {
        for (AssignedPartition partition : partitions.values()) {
            partition.acceptResults();
            if (partition.getStopCause() != null) {
                consumer.pause(List.of(partition.getId()));
            }
        }
    }

    private void startPartitions() {
        if (unverifiedPartitions.isEmpty()) {
            return;
        }
        Map<TopicPartition, OffsetAndMetadata> committed = consumer.committed(unverifiedPartitions);
        Map<TopicPartition, Long> endOffsets =
                options.stopsAtEnd() ? consumer.endOffsets(unverifiedPartitions) : Map.of();
        for (TopicPartition id : unverifiedPartitions) {
            startPartition(id, committed.get(id), endOffsets.getOrDefault(id, Long.MAX_VALUE));
        }
        unverifiedPartitions.clear();
    }

    private void startPartition(TopicPartition id, @Nullable OffsetAndMetadata committed, long endOffset) {
        Progress stored = committed == null
                ? null
                : Progress.parseMetadata(committed.metadata())
                        .filter(progress -> progress.getOffset() == committed.offset())
                        .orElse(null);
        if (committed == null) {
            addStoppedPartition(
                    id,
                    "group " + options.groupId()
                            + " has no offset for it: the group or partition is new, the offset has expired, or the topic was recreated");
        } else if (stored == null) {
            addStoppedPartition(id, "another program committed offset " + committed.offset());
        } else if (!stored.topicId().equals(topic.getId())) {
            addStoppedPartition(
                    id,
                    "gap: the topic was recreated; its ID changed from " + stored.topicId() + " to " + topic.getId());
        } else {
            Progress start = HistoryCheck.removeLostPoints(client, stored);
            if (start.getOffset() == stored.getOffset()) {
                LOG.info("{}: starting at offset {}", id, start.getOffset());
                consumer.seek(id, committed);
            } else {
                LOG.warn(
                        "{}: the cluster was restored or replaced; rewinding from offset {} to {}",
                        id,
                        stored.getOffset(),
                        start.getOffset());
                consumer.seek(id, start.getOffset());
            }
            // An end before the start is a truncated log, which the first fetch reports.
            long end = endOffset < start.getOffset() ? Long.MAX_VALUE : endOffset;
            partitions.put(
                    id,
                    new AssignedPartition(
                            id, committed.offset(), start, end, options.deadLetterTopic() != null, counts));
            consumer.resume(List.of(id));
        }
    }

    private void addStoppedPartition(TopicPartition id, String cause) {
        AssignedPartition partition =
                new AssignedPartition(id, 0, Progress.startAt(topic.getId(), 0), 0, false, counts);
        partition.stop(cause + INIT_ADVICE);
        partitions.put(id, partition);
    }

    /** An idle consumer learns only here of a restore, a recreated topic or an outage. */
    private void checkServices() {
        HistoryCheck.fetchLastPosition(client);
        topic.checkUnchanged();
        if (System.nanoTime() - lastReminderNs >= REMINDER_INTERVAL_NS) {
            lastReminderNs = System.nanoTime();
            listStopCauses().forEach(cause -> LOG.error("{}", cause));
        }
    }

    /** A member without partitions is a standby, unless the run is bounded. */
    private boolean isFinished() {
        return hasAssignment
                && (options.stopsAtEnd() || !partitions.isEmpty())
                && partitions.values().stream().allMatch(AssignedPartition::isFinished);
    }

    private boolean tryCommitAll() {
        client.flush();
        acceptResults();
        return committer.tryCommit(partitions.values(), HistoryCheck.getToken(client));
    }

    private List<String> listStopCauses() {
        return partitions.values().stream()
                .map(AssignedPartition::getStopCause)
                .filter(Objects::nonNull)
                .sorted()
                .toList();
    }

    private AssignedPartition getPartition(TopicPartition id) {
        return Objects.requireNonNull(partitions.get(id));
    }
}
