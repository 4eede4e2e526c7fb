package io.ruthven.kafka.tests;

import static io.ruthven.kafka.tests.Ledger.formatFills;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.cli.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two consumers and a publisher under continuous traffic, while processes are killed. */
class KillTest {
    private static final int PARTITION_COUNT = 4;
    private static final int FILLS_PER_SEND = 100;
    private static final long SEND_INTERVAL_NS = 25_000_000;

    private final Broker broker = Broker.getShared();
    private final List<JavaProcess> processes = new ArrayList<>();
    private final AtomicBoolean isSending = new AtomicBoolean(true);

    @TempDir
    Path directory;

    @Test
    void eachFillIsBookedAndPublishedOnceAndEachBadRecordIsOneDeadLetter() throws IOException {
        try (Ledger ledger = new Ledger(directory, 3)) {
            String fills = ledger.createFillTopic(PARTITION_COUNT);
            String deadLetters = broker.createTopic(1);
            String bookings = broker.createTopic(2);
            CompletableFuture<Integer> sends =
                    CompletableFuture.supplyAsync(() -> sendFills(fills), task -> new Thread(task).start());
            try {
                killProcesses(ledger, fills, deadLetters, bookings);
                isSending.set(false);
                int sendCount = Waiting.getResult(sends);
                JavaProcess consumer = processes.get(processes.size() - 1);
                consumer.waitUntil(
                        "all records are committed",
                        () -> IntStream.range(0, PARTITION_COUNT)
                                .allMatch(partition -> broker.getCommittedOffset(fills, fills, partition)
                                        == broker.getHighWatermark(fills, partition)));
                ledger.publishToEnd(bookings).assertExitStatus(0);

                assertThat(ledger.getTotalQuantity()).isEqualTo((long) sendCount * FILLS_PER_SEND);
                assertThat(ledger.assertPublishedRows(bookings).stream()
                                .map(booking -> booking.get("fill_id").asString())
                                .distinct()
                                .count())
                        .isEqualTo((long) sendCount * FILLS_PER_SEND);
                assertThat(broker.readRecords(deadLetters))
                        .extracting(ConsumerRecord::value)
                        .hasSize(sendCount)
                        .doesNotHaveDuplicates();
            } finally {
                isSending.set(false);
                processes.forEach(JavaProcess::kill);
            }
        }
    }

    /** Leaves two consumers running. */
    private void killProcesses(Ledger ledger, String fills, String deadLetters, String bookings) throws IOException {
        Path properties = Files.writeString(
                directory.resolve("consumer.properties"),
                "session.timeout.ms=3000\nheartbeat.interval.ms=300\ntransaction.timeout.ms=10000\n");
        Object[] options = {"--dead-letter-topic", deadLetters, "--client-properties", properties};
        JavaProcess publisher = addProcess(ledger.startPublisher(bookings));
        JavaProcess first = addProcess(ledger.startConsumer(fills, options));
        waitForProgress(first, fills);
        JavaProcess second = addProcess(ledger.startConsumer(fills, options));
        second.waitForOutput("starting at offset");
        waitForProgress(second, fills);

        first.kill();
        publisher.waitUntil("fills are published", () -> ledger.getPublishedPosition(bookings) > 0);
        publisher.kill();
        publisher = addProcess(ledger.startPublisher(bookings));
        JavaProcess third = addProcess(ledger.startConsumer(fills, options));
        third.waitForOutput("starting at offset");
        publisher.waitForOutput("Publishing to");

        LocalCluster cluster = ledger.cluster.getCluster();
        cluster.getReplica(cluster.waitForLeader()).kill();
        waitForProgress(third, fills);
        long position = ledger.getPosition();
        publisher.waitUntil(
                "the new leader's fills are published", () -> ledger.getPublishedPosition(bookings) >= position);
        publisher.kill();
    }

    private JavaProcess addProcess(JavaProcess process) {
        processes.add(process);
        return process;
    }

    /** Waits until every partition has committed a record that was written after this call. */
    private void waitForProgress(JavaProcess consumer, String topic) {
        long[] offsets = IntStream.range(0, PARTITION_COUNT)
                .mapToLong(partition -> broker.getHighWatermark(topic, partition))
                .toArray();
        consumer.waitUntil(
                "all partitions advance",
                () -> IntStream.range(0, PARTITION_COUNT)
                        .allMatch(
                                partition -> broker.getCommittedOffset(topic, topic, partition) > offsets[partition]));
    }

    /** Returns the number of sends, each of which has one malformed record. */
    private int sendFills(String topic) {
        int sendCount = 0;
        for (; isSending.get(); sendCount++) {
            List<String> values = new ArrayList<>(formatFills("s" + sendCount + "-", FILLS_PER_SEND));
            values.add(sendCount % FILLS_PER_SEND, "malformed " + sendCount);
            broker.sendValues(topic, sendCount % PARTITION_COUNT, values);
            LockSupport.parkNanos(SEND_INTERVAL_NS);
        }
        return sendCount;
    }
}
