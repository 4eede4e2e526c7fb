package io.ruthven.kafka.consume;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ruthven.client.HistoryToken;
import io.ruthven.kafka.KafkaSettings;
import io.ruthven.kafka.consume.AssignedPartition.DeadLetter;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Commits offsets, in one transaction with the dead letters that precede them if there are any. */
final class OffsetCommitter implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(OffsetCommitter.class);
    private static final int MAX_ERROR_LENGTH = 2000;

    /** After a kill, the open transaction blocks its partitions until it times out. The broker limits a record's size. */
    private static final Map<String, String> PRODUCER_DEFAULTS = Map.of(
            "transaction.timeout.ms",
            "30000",
            "compression.type",
            "lz4",
            "max.request.size",
            Integer.toString(16 << 20));

    private final KafkaSettings settings;
    private final ConsumeOptions options;
    private final Consumer<byte[], byte[]> consumer;
    private @Nullable Producer<byte[], byte[]> producer;

    OffsetCommitter(KafkaSettings settings, ConsumeOptions options, Consumer<byte[], byte[]> consumer) {
        this.settings = settings;
        this.options = options;
        this.consumer = consumer;
    }

    /** Returns false if a rebalance refused the commit. The next poll shows which partitions remain. */
    boolean tryCommit(Collection<AssignedPartition> assigned, HistoryToken token) {
        List<AssignedPartition> partitions = assigned.stream()
                .filter(AssignedPartition::hasUncommittedRecords)
                .toList();
        Map<TopicPartition, OffsetAndMetadata> offsets = partitions.stream()
                .collect(Collectors.toMap(AssignedPartition::getId, partition -> partition.createCommit(token)));
        List<DeadLetter> deadLetters = partitions.stream()
                .flatMap(partition -> partition.getDeadLetters().stream())
                .toList();
        boolean isCommitted =
                deadLetters.isEmpty() ? tryCommitOffsets(offsets) : tryCommitTransaction(offsets, deadLetters);
        if (isCommitted) {
            partitions.forEach(partition -> partition.recordCommit(token));
        }
        return isCommitted;
    }

    private boolean tryCommitOffsets(Map<TopicPartition, OffsetAndMetadata> offsets) {
        try {
            if (!offsets.isEmpty()) {
                consumer.commitSync(offsets);
            }
            return true;
        } catch (CommitFailedException | RebalanceInProgressException e) {
            return false;
        }
    }

    @Override
    public void close() {
        if (producer != null) {
            KafkaSettings.closeProducer(producer);
        }
    }

    /** The group's generation fences a former owner of the partitions, so the transactional ID need not be stable. */
    private boolean tryCommitTransaction(Map<TopicPartition, OffsetAndMetadata> offsets, List<DeadLetter> deadLetters) {
        if (producer == null) {
            producer = settings.openProducer(options.groupId() + "-" + UUID.randomUUID(), PRODUCER_DEFAULTS);
            producer.initTransactions();
        }
        producer.beginTransaction();
        for (DeadLetter deadLetter : deadLetters) {
            var unused = producer.send(createRecord(deadLetter));
        }
        try {
            producer.sendOffsetsToTransaction(offsets, consumer.groupMetadata());
        } catch (KafkaException e) {
            if (!(e instanceof CommitFailedException || e.getCause() instanceof CommitFailedException)) {
                throw e;
            }
            producer.abortTransaction();
            return false;
        }
        producer.commitTransaction();
        ConsumerRecord<byte[], byte[]> first = deadLetters.get(0).source();
        LOG.warn(
                "Wrote {} dead letters to {}; the first is offset {} of {}-{}: {}",
                deadLetters.size(),
                options.deadLetterTopic(),
                first.offset(),
                first.topic(),
                first.partition(),
                truncateError(deadLetters.get(0)));
        return true;
    }

    private ProducerRecord<byte[], byte[]> createRecord(DeadLetter deadLetter) {
        ConsumerRecord<byte[], byte[]> source = deadLetter.source();
        RecordHeaders headers = new RecordHeaders(source.headers().toArray());
        headers.add("ruthven.topic", source.topic().getBytes(UTF_8))
                .add("ruthven.partition", Integer.toString(source.partition()).getBytes(UTF_8))
                .add("ruthven.offset", Long.toString(source.offset()).getBytes(UTF_8))
                .add("ruthven.error", truncateError(deadLetter).getBytes(UTF_8));
        return new ProducerRecord<>(
                Objects.requireNonNull(options.deadLetterTopic()), null, source.key(), source.value(), headers);
    }

    private static String truncateError(DeadLetter deadLetter) {
        String error = deadLetter.error();
        return error.length() <= MAX_ERROR_LENGTH ? error : error.substring(0, MAX_ERROR_LENGTH) + "...";
    }
}
