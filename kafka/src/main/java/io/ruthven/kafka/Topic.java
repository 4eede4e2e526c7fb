package io.ruthven.kafka;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/** An existing topic. Its ID distinguishes it from a later topic of the same name. */
public final class Topic implements AutoCloseable {
    private final Admin admin;
    private final String name;
    private final TopicDescription description;

    public Topic(KafkaSettings settings, String name) {
        this.name = name;
        admin = settings.openAdmin();
        try {
            description = describeTopic(name);
        } catch (RuntimeException e) {
            close();
            throw e;
        }
    }

    public static <T> T awaitResult(KafkaFuture<T> future) {
        return future.toCompletionStage()
                .thenApply(Function.identity())
                .toCompletableFuture()
                .join();
    }

    public Admin getAdmin() {
        return admin;
    }

    public String getName() {
        return name;
    }

    public String getId() {
        return description.topicId().toString();
    }

    /** Returns the partitions that the topic had when it was opened. */
    public List<TopicPartition> listPartitions() {
        return description.partitions().stream()
                .map(partition -> new TopicPartition(name, partition.partition()))
                .toList();
    }

    /** The latest offset is the high watermark, so it counts open and aborted transactions. */
    public Map<TopicPartition, Long> fetchOffsets(OffsetSpec spec) {
        Map<TopicPartition, OffsetSpec> request =
                listPartitions().stream().collect(Collectors.toMap(Function.identity(), partition -> spec));
        return awaitResult(admin.listOffsets(request).all()).entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, entry -> entry.getValue().offset()));
    }

    /** Kafka's consumer and producer follow a name to a new topic without an error, and a poll never reports an outage. */
    public void checkUnchanged() {
        String currentId = describeTopic(name).topicId().toString();
        if (!currentId.equals(getId())) {
            throw new ConnectorException(
                    "gap: topic " + name + " was recreated; its ID changed from " + getId() + " to " + currentId);
        }
    }

    /** Throws {@link ConnectorException} if the topic does not exist. */
    public TopicDescription describeTopic(String topicName) {
        try {
            return awaitResult(admin.describeTopics(List.of(topicName))
                    .allTopicNames()
                    .thenApply(topics -> topics.get(topicName)));
        } catch (CompletionException e) {
            if (e.getCause() instanceof UnknownTopicOrPartitionException) {
                throw new ConnectorException("topic " + topicName + " does not exist");
            }
            throw e;
        }
    }

    @Override
    public void close() {
        admin.close(Duration.ZERO);
    }
}
