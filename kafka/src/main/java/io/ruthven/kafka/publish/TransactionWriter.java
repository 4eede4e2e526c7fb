package io.ruthven.kafka.publish;

import io.ruthven.kafka.KafkaSettings;
import io.ruthven.kafka.Progress;
import io.ruthven.kafka.publish.RecordEncoder.EncodedRecord;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;

/**
 * One producer epoch. It is closed after any exception, and never aborts and continues: a delayed request to end one
 * transaction could end the next one of the same epoch.
 */
final class TransactionWriter implements AutoCloseable {
    private static final Map<String, String> PRODUCER_DEFAULTS =
            Map.of("batch.size", "262144", "linger.ms", "20", "compression.type", "lz4");

    private final String topic;

    /** The progress is the group's committed offset for this partition. */
    private final TopicPartition progressPartition;

    private final Consumer<byte[], byte[]> consumer;
    private final Producer<byte[], byte[]> producer;
    private long recordCount;

    TransactionWriter(KafkaSettings settings, PublishOptions options) {
        topic = options.topic();
        progressPartition = new TopicPartition(topic, 0);
        consumer = settings.openConsumer(options.groupId());
        try {
            producer = settings.openProducer(options.groupId(), PRODUCER_DEFAULTS);
        } catch (RuntimeException e) {
            KafkaSettings.closeConsumer(consumer);
            throw e;
        }
    }

    /** Fences the predecessor and ends its transaction. The offset fetch then waits until that outcome is visible. */
    Optional<Progress> recoverProgress() {
        producer.initTransactions();
        return Optional.ofNullable(consumer.committed(Set.of(progressPartition)).get(progressPartition))
                .flatMap(committed -> Progress.parseMetadata(committed.metadata()));
    }

    void beginTransaction() {
        producer.beginTransaction();
        recordCount = 0;
    }

    /** A failure surfaces in a later send or in the commit. */
    void sendRecord(EncodedRecord record) {
        if (record.key() != null) {
            var unused = producer.send(new ProducerRecord<>(topic, record.key(), record.value()));
            recordCount++;
            return;
        }
        for (PartitionInfo partition : producer.partitionsFor(topic)) {
            var unused = producer.send(new ProducerRecord<>(topic, partition.partition(), null, record.value()));
            recordCount++;
        }
    }

    /** Returns the number of records in the transaction. */
    long commitTransaction(Progress progress) {
        producer.sendOffsetsToTransaction(
                Map.of(progressPartition, new OffsetAndMetadata(progress.getOffset(), progress.formatMetadata())),
                consumer.groupMetadata());
        producer.commitTransaction();
        return recordCount;
    }

    @Override
    public void close() {
        try {
            KafkaSettings.closeProducer(producer);
        } finally {
            KafkaSettings.closeConsumer(consumer);
        }
    }
}
