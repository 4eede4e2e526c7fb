package io.ruthven.kafka.consume;

import io.ruthven.kafka.ConnectorException;
import io.ruthven.kafka.Failures;
import io.ruthven.kafka.KafkaSettings;
import io.ruthven.kafka.Progress;
import io.ruthven.kafka.Topic;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.UnknownMemberIdException;
import org.jspecify.annotations.Nullable;

/** Gives a start to each partition that a consumer could not resume. A consumer never chooses one by itself. */
public final class GroupInitializer {
    /** {@code previousOffset} is null if the group had none. */
    public record PartitionStart(int partition, @Nullable Long previousOffset, long offset) {}

    private GroupInitializer() {}

    /** Returns the partitions that it changed. Each starts at its first record, or at another program's valid offset. */
    public static List<PartitionStart> initializeGroup(KafkaSettings settings, String topicName, String groupId) {
        try (Topic topic = new Topic(settings, topicName)) {
            Map<TopicPartition, OffsetAndMetadata> committed = Topic.awaitResult(topic.getAdmin()
                    .listConsumerGroupOffsets(groupId, new ListConsumerGroupOffsetsOptions().requireStable(true))
                    .partitionsToOffsetAndMetadata());
            Map<TopicPartition, Long> firstOffsets = topic.fetchOffsets(OffsetSpec.earliest());
            Map<TopicPartition, Long> endOffsets = topic.fetchOffsets(OffsetSpec.latest());
            Map<TopicPartition, OffsetAndMetadata> changes = new HashMap<>();
            List<PartitionStart> starts = new ArrayList<>();
            for (TopicPartition id : topic.listPartitions()) {
                OffsetAndMetadata previous = committed.get(id);
                Long offset = selectStart(
                        topic,
                        previous,
                        Objects.requireNonNull(firstOffsets.get(id)),
                        Objects.requireNonNull(endOffsets.get(id)));
                if (offset != null) {
                    changes.put(
                            id,
                            new OffsetAndMetadata(
                                    offset,
                                    Progress.startAt(topic.getId(), offset).formatMetadata()));
                    starts.add(new PartitionStart(id.partition(), previous == null ? null : previous.offset(), offset));
                }
            }
            if (!changes.isEmpty()) {
                commitOffsets(topic, groupId, changes);
            }
            return starts;
        } catch (RuntimeException e) {
            throw Failures.convertFailure(e, settings);
        }
    }

    /** Returns null if a consumer can resume from {@code previous}. */
    private static @Nullable Long selectStart(
            Topic topic, @Nullable OffsetAndMetadata previous, long firstOffset, long endOffset) {
        if (previous == null || previous.offset() < firstOffset || previous.offset() > endOffset) {
            return firstOffset;
        }
        Progress progress = Progress.parseMetadata(previous.metadata()).orElse(null);
        if (progress == null || progress.getOffset() != previous.offset()) {
            return previous.offset();
        }
        return progress.topicId().equals(topic.getId()) ? null : Long.valueOf(firstOffset);
    }

    private static void commitOffsets(Topic topic, String groupId, Map<TopicPartition, OffsetAndMetadata> offsets) {
        try {
            Topic.awaitResult(
                    topic.getAdmin().alterConsumerGroupOffsets(groupId, offsets).all());
        } catch (CompletionException e) {
            if (e.getCause() instanceof UnknownMemberIdException) {
                throw new ConnectorException("group " + groupId + " has members; stop its consumers first");
            }
            throw e;
        }
    }
}
