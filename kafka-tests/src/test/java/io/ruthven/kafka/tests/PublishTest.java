package io.ruthven.kafka.tests;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.cli.local.LocalClusterSettings;
import io.ruthven.kafka.Topic;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class PublishTest {
    @TempDir
    static Path directory;

    private static Ledger ledger;
    private final Broker broker = Broker.getShared();

    @BeforeAll
    static void startCluster() throws IOException {
        ledger = new Ledger(directory, 1);
    }

    @AfterAll
    static void stopCluster() {
        ledger.close();
    }

    @Test
    void publishesBookingsWithTheirIdentityAndCutNoticesToEveryPartition() {
        String topic = broker.createTopic(3);
        ledger.bookFills("a", 100);
        ledger.cluster.loadCsv("fills", """
                trade_date,source,fill_id,action,original_fill_id,account_id,instrument_id,quantity,price
                2024-01-31,1,bust,cancel,a0,,,,
                2024-01-31,1,moved,correct,a1,3,1,7,2.75
                2024-01-31,1,early,cancel,late,,,,
                2024-01-31,1,late,new,,4,1,5,1
                """).assertExitStatus(0);
        long cutPosition = ledger.cluster
                .runJson("cut", "create", "--output", directory.resolve("noon.cut"))
                .get("position")
                .asLong();
        ledger.publishToEnd(topic).assertExitStatus(0);
        ledger.bookFills("b", 100);
        ledger.publishToEnd(topic).assertExitStatus(0);

        List<JsonNode> bookings = ledger.assertPublishedRows(topic);
        assertThat(bookings)
                .filteredOn(booking -> booking.get("fill_id").asString().equals("bust"))
                .singleElement()
                .asString()
                .contains(
                        "\"action\":\"cancel\"",
                        "\"original_fill_id\":\"a0\"",
                        "\"quantity_change\":\"-1\"",
                        "\"cash_change\":\"2.5\"");
        assertThat(bookings)
                .filteredOn(booking -> booking.get("fill_id").asString().equals("moved"))
                .allMatch(booking -> booking.get("price").asString().equals("2.75"))
                .extracting(booking -> booking.get("account_id") + " "
                        + booking.get("quantity_change").asString())
                .containsExactlyInAnyOrder("2 -1", "3 7");
        List<ConsumerRecord<String, String>> records = broker.readRecords(topic);
        assertThat(records)
                .filteredOn(record -> record.key() == null)
                .allMatch(record -> record.value().startsWith("{\"type\":\"cut\",\"position\":" + cutPosition + ","))
                .extracting(ConsumerRecord::partition)
                .containsExactlyInAnyOrder(0, 1, 2);
        assertThat(records)
                .filteredOn(record -> record.key() != null)
                .allMatch(record -> Ledger.parseValue(record)
                        .path("account_id")
                        .asString("0")
                        .equals(record.key()));
    }

    /** F61. */
    @Test
    void delayedEndTxnCommitsNoPartOfTheNextTransaction() throws IOException {
        String topic = broker.createTopic(2);
        Path properties = Files.writeString(directory.resolve("proxied.properties"), "max.block.ms=3000");
        try (EndTxnProxy proxy = broker.startProxy();
                JavaProcess publisher = ledger.startPublisher(
                        topic, "--bootstrap-server", proxy.getAddress(), "--client-properties", properties)) {
            waitUntilPublished(publisher, topic);
            proxy.holdEndTxn();
            ledger.bookFills("delayed", 1000);
            publisher.waitUntil("the held request is delivered", proxy::hasDelivered);
            ledger.bookFills("after-delay", 1000);
            waitUntilPublished(publisher, topic);
            assertThat(publisher.stop()).contains("Resuming from the committed offsets");
        }
        ledger.assertPublishedRows(topic);
    }

    /** F61 and F62. The last stable offset stays before the foreign transaction, and so before every later commit. */
    @Test
    void successorResumesBehindOpenAndTimedOutTransactions() throws IOException {
        String topic = broker.createTopic(1);
        ledger.publishToEnd(topic).assertExitStatus(0);
        try (var foreign = broker.openProducer(
                Map.of("transactional.id", "foreign-" + topic, "transaction.timeout.ms", 600_000))) {
            foreign.initTransactions();
            foreign.beginTransaction();
            Waiting.getResult(foreign.send(new ProducerRecord<>(topic, "open")));
            ledger.bookFills("behind-open", 100);
            ledger.publishToEnd(topic).assertExitStatus(0);

            killInTransaction(topic, "open", 600_000);
            ledger.publishToEnd(topic).assertExitStatus(0);

            killInTransaction(topic, "timed-out", 4000);
            Waiting.waitUntil(
                    "the broker aborts the transaction",
                    () -> getTransactionState(topic) == TransactionState.COMPLETE_ABORT);
            ledger.publishToEnd(topic).assertExitStatus(0);
            foreign.abortTransaction();
        }
        ledger.assertPublishedRows(topic);
    }

    @Test
    void successorFencesARunningPublisher() throws IOException {
        String topic = broker.createTopic(1);
        try (JavaProcess publisher = ledger.startPublisher(topic)) {
            waitUntilPublished(publisher, topic);
            ledger.publishToEnd(topic).assertExitStatus(0);
            ledger.bookFills("fenced", 10);
            assertThat(publisher.waitForExit()).isEqualTo(1);
            assertThat(publisher.getOutput()).contains("this producer is fenced");
        }
        ledger.publishToEnd(topic).assertExitStatus(0);
        ledger.assertPublishedRows(topic);
    }

    @Test
    void afterAppliesOnlyToAnEmptyTopic() {
        String topic = broker.createTopic(1);
        long startPosition = ledger.getPosition();
        ledger.bookFills("after", 3);
        ledger.publishToEnd(topic, "--after", startPosition).assertExitStatus(0);
        ledger.publishToEnd(topic, "--after", startPosition).assertExitStatus(0);

        assertThat(ledger.publishToEnd(topic, "--group", "other")
                        .assertExitStatus(1)
                        .err())
                .contains("topic " + topic + " is not empty, but group other has no position");
        assertThat(broker.readRecords(topic))
                .extracting(record -> Ledger.parseValue(record).get("fill_id").asString())
                .containsExactly("after0", "after1", "after2");
    }

    @Test
    void consumesToAndPublishesFromAShardedCluster() throws IOException {
        try (Ledger sharded = new Ledger(
                Files.createDirectory(directory.resolve("sharded")),
                LocalClusterSettings.DEFAULT
                        .withReplicaCount(1)
                        .withShardCount(3)
                        .withSliceCount(4))) {
            String fillTopic = sharded.createFillTopic(1);
            broker.sendValues(fillTopic, 0, Ledger.formatFills("a", 20));
            sharded.consumeToEnd(fillTopic).assertExitStatus(0);
            String topic = broker.createTopic(2);

            sharded.publishToEnd(topic).assertExitStatus(0);

            assertThat(sharded.assertPublishedRows(topic)).hasSize(20);
        }
    }

    /** Leaves a transaction open that has both records and a position. */
    private void killInTransaction(String topic, String idPrefix, int transactionTimeoutMs) throws IOException {
        Path properties = Files.writeString(
                directory.resolve("killed.properties"), "transaction.timeout.ms=" + transactionTimeoutMs);
        ledger.bookFills(idPrefix, 100);
        try (EndTxnProxy proxy = broker.startProxy()) {
            proxy.holdEndTxn();
            try (JavaProcess publisher = ledger.startPublisher(
                    topic, "--bootstrap-server", proxy.getAddress(), "--client-properties", properties)) {
                Waiting.waitUntil(
                        "the transaction has all its requests, or has timed out",
                        () -> proxy.isHoldingRequest() || !publisher.process().isAlive());
            }
        }
    }

    private TransactionState getTransactionState(String topic) {
        String transactionalId = "ruthven-publish-" + topic;
        return Topic.awaitResult(broker.getAdmin()
                        .describeTransactions(List.of(transactionalId))
                        .description(transactionalId))
                .state();
    }

    private static void waitUntilPublished(JavaProcess publisher, String topic) {
        long position = ledger.getPosition();
        publisher.waitUntil(
                "position " + position + " is published", () -> ledger.getPublishedPosition(topic) >= position);
    }
}
