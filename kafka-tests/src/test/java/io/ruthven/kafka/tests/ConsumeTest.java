package io.ruthven.kafka.tests;

import static io.ruthven.kafka.tests.Ledger.TRADE_DATE;
import static io.ruthven.kafka.tests.Ledger.formatFill;
import static io.ruthven.kafka.tests.Ledger.formatFills;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.cli.testing.CommandResult;
import io.ruthven.kafka.Topic;
import io.ruthven.runtime.nio.PortReservation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class ConsumeTest {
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
    void booksNamesGroupsAndCancels() {
        String topic = ledger.createFillTopic(1);
        long quantity = ledger.getTotalQuantity();
        String firstLeg = formatFill(TRADE_DATE, "leg1", 1).replace("{", "{\"group_id\":\"g\",");
        broker.sendValues(
                topic,
                0,
                List.of(
                        "{\"trade_date\":\"2024-01-31\",\"source\":1,\"exec_id\":\"sale\",\"account\":\"two\",\"symbol\":\"A\",\"side\":\"sell\",\"qty\":10,\"price\":3.25}",
                        "{\"fills\":[" + firstLeg + "," + firstLeg.replace("leg1", "leg2") + ","
                                + formatFill(TRADE_DATE, "single", 3) + "]}",
                        "{\"trade_date\":\"2024-01-31\",\"source\":1,\"fill_id\":\"bust\",\"action\":\"cancel\",\"original_fill_id\":\"single\"}",
                        formatFill(TRADE_DATE, "resent", 1),
                        formatFill(TRADE_DATE, "resent", 1)));

        assertCounts(ledger.consumeToEnd(topic), 6, 1, 0);
        assertThat(ledger.getTotalQuantity()).isEqualTo(quantity - 10 + 2 + 1);
        assertThat(findPosition("leg1")).isEqualTo(findPosition("leg2"));
        assertCounts(ledger.consumeToEnd(topic), 0, 0, 0);
    }

    @Test
    void runningConsumerSeesNewNamesAndCommitsAtSigterm() throws IOException {
        String topic = ledger.createFillTopic(1);
        Path properties = Files.writeString(directory.resolve("protocol.properties"), "group.protocol=consumer");
        String fill = formatFill(TRADE_DATE, "named1", 1).replace("\"instrument_id\":1", "\"symbol\":\"A\"");
        try (JavaProcess consumer = ledger.startConsumer(topic, "--client-properties", properties)) {
            broker.sendValues(topic, 0, List.of(fill));
            consumer.waitUntil("the first fill is committed", () -> broker.getCommittedOffset(topic, topic, 0) == 1);
            ledger.cluster
                    .loadCsv("instruments", "instrument_id,symbol,multiplier\n2,LATE,1\n")
                    .assertExitStatus(0);
            long quantity = ledger.getTotalQuantity();
            broker.sendValues(topic, 0, List.of(fill.replace("named1", "named2").replace("\"A\"", "\"LATE\"")));
            consumer.waitUntil("the second fill is booked", () -> ledger.getTotalQuantity() == quantity + 1);

            assertThat(consumer.stop()).contains("\"applied\":2");
            assertThat(broker.getCommittedOffset(topic, topic, 0)).isEqualTo(2);
        }
    }

    @Test
    void badRecordStopsOnlyItsPartitionUntilThereIsADeadLetterTopic() {
        String topic = ledger.createFillTopic(2);
        String valid = formatFill(TRADE_DATE, "valid", 1);
        List<String> values = Arrays.asList(
                valid,
                formatFill(TRADE_DATE, "price", 1).replace("2.5", "2,5"),
                "not JSON",
                null,
                "[".repeat(5000),
                valid.replace("2.5", "9"),
                formatFill(TRADE_DATE, "symbol", 1).replace("\"instrument_id\":1", "\"symbol\":\"NONE\""),
                formatFill(TRADE_DATE, "leg", 1).replace("{", "{\"group_id\":\"g\","),
                "{\"fills\":[" + formatFill(TRADE_DATE, "first", 1) + "," + formatFill(TRADE_DATE, "second", 99) + "]}",
                formatFill(TRADE_DATE, "last", 1));
        broker.sendValues(topic, 0, values);
        broker.sendValues(topic, 1, formatFills("other", 5));
        long quantity = ledger.getTotalQuantity();

        assertThat(ledger.consumeToEnd(topic).assertExitStatus(1).err())
                .contains(
                        topic + "-0 is stopped: offset 1: malformed: value: field price has the invalid value \"2,5\"");
        assertThat(broker.getCommittedOffset(topic, topic, 0)).isEqualTo(1);
        assertThat(broker.getCommittedOffset(topic, topic, 1)).isEqualTo(5);

        String deadLetterTopic = broker.createTopic(1);
        assertThat(ledger.consumeToEnd(topic, "--dead-letter-topic", deadLetterTopic)
                        .assertExitStatus(0)
                        .getJson()
                        .get("dead_letters")
                        .asInt())
                .isEqualTo(8);
        assertCounts(ledger.consumeToEnd(topic, "--dead-letter-topic", deadLetterTopic), 0, 0, 0);
        assertThat(ledger.getTotalQuantity()).isEqualTo(quantity + 5 + 3);
        List<ConsumerRecord<String, String>> deadLetters = broker.readRecords(deadLetterTopic);
        assertThat(deadLetters).extracting(ConsumerRecord::value).isEqualTo(values.subList(1, 9));
        List<String> errors = List.of(
                "field price",
                "not valid JSON",
                "has no value",
                "exceeds a limit",
                "conflict: contents_differ",
                "rejected: unknown_instrument",
                "field group_id",
                "fills[1]: rejected: unknown_account");
        for (int index = 0; index < errors.size(); index++) {
            assertThat(Broker.getHeader(deadLetters.get(index), "ruthven.offset"))
                    .isEqualTo(Integer.toString(index + 1));
            assertThat(Broker.getHeader(deadLetters.get(index), "ruthven.error"))
                    .contains(errors.get(index));
        }
    }

    /** F63. */
    @Test
    void abortedTransactionsAndMarkersAreNeitherBookedNorGaps() {
        String topic = ledger.createFillTopic(1);
        try (var producer = broker.openProducer(Map.of("transactional.id", topic))) {
            producer.initTransactions();
            for (String outcome : List.of("aborted1", "committed", "aborted2")) {
                producer.beginTransaction();
                Waiting.getResult(producer.send(new ProducerRecord<>(topic, formatFill(TRADE_DATE, outcome, 1))));
                if (outcome.equals("committed")) {
                    producer.commitTransaction();
                } else {
                    producer.abortTransaction();
                }
            }
        }
        assertThat(broker.readRecords(topic)).hasSize(1);

        assertCounts(ledger.consumeToEnd(topic), 1, 0, 0);
        assertThat(broker.getCommittedOffset(topic, topic, 0)).isEqualTo(6);
    }

    /** F63. */
    @Test
    void deletedRecordsAreAGapUntilTheOperatorAcceptsIt() {
        String topic = ledger.createFillTopic(1);
        broker.sendValues(topic, 0, formatFills("retention", 10));
        Topic.awaitResult(broker.getAdmin()
                .deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(4)))
                .all());

        assertThat(ledger.consumeToEnd(topic).assertExitStatus(1).err())
                .contains("gap: offset 0 was deleted or truncated; the partition now starts at 4");
        assertThat(broker.getCommittedOffset(topic, topic, 0)).isZero();
        assertThat(ledger.initializeGroup(topic).out()).contains("\"previous_offset\":0,\"offset\":4");
        assertCounts(ledger.consumeToEnd(topic), 6, 0, 0);
        assertThat(ledger.initializeGroup(topic).out()).contains("\"initialized\":0");
    }

    /** F63. */
    @Test
    void recreatedTopicIsAGap() throws IOException {
        String topic = ledger.createFillTopic(1);
        broker.sendValues(topic, 0, formatFills("old", 3));
        try (JavaProcess consumer = ledger.startConsumer(topic)) {
            consumer.waitUntil("the old topic is read", () -> broker.getCommittedOffset(topic, topic, 0) == 3);
            broker.recreateTopic(topic, 1);
            assertThat(consumer.waitForExit()).isEqualTo(1);
            assertThat(consumer.getOutput()).containsAnyOf("recreated", "does not exist");
        }
        broker.sendValues(topic, 0, formatFills("new", 10));

        assertThat(ledger.consumeToEnd(topic).assertExitStatus(1).err()).contains("recreated", "kafka init");
        ledger.initializeGroup(topic).assertExitStatus(0);
        assertCounts(ledger.consumeToEnd(topic), 10, 0, 0);
    }

    @Test
    void offsetOfAnotherProgramIsUsedOnlyAfterInit() {
        String topic = broker.createTopic(1);
        broker.sendValues(topic, 0, formatFills("adopted", 5));
        assertThat(ledger.consumeToEnd(topic).assertExitStatus(1).err()).contains("has no offset", "kafka init");
        Topic.awaitResult(broker.getAdmin()
                .alterConsumerGroupOffsets(topic, Map.of(new TopicPartition(topic, 0), new OffsetAndMetadata(3)))
                .all());

        assertThat(ledger.consumeToEnd(topic).assertExitStatus(1).err()).contains("another program committed offset 3");
        ledger.initializeGroup(topic).assertExitStatus(0);
        assertCounts(ledger.consumeToEnd(topic), 2, 0, 0);
    }

    @Test
    void wrongCredentialsAndAddressesLoseNothingAndRevealNoSecret() throws IOException {
        String topic = ledger.createFillTopic(1);
        broker.sendValues(topic, 0, formatFills("secured", 2));

        assertSaslError(topic, "password=\"wrong-secret\";", "authentication failed");
        assertSaslError(topic, "password=my wrong-secret;", "sasl.jaas.config is missing or malformed");
        assertSaslError(topic, "password=\n\"wrong-secret\";", "sasl.jaas.config is missing or malformed");
        String unusedAddress = "127.0.0.1:" + PortReservation.getProcessWide().reservePort();
        assertThat(ledger.consumeToEnd(topic, "--bootstrap-server", unusedAddress, "--timeout", "500ms")
                        .assertExitStatus(1)
                        .err())
                .contains("Kafka at " + unusedAddress + ": no answer before the timeout");
        assertThat(ledger.consumeToEnd("absent").assertExitStatus(1).err()).contains("topic absent does not exist");
        assertThat(ledger.consumeToEnd(topic, "--dead-letter-topic", "absent")
                        .assertExitStatus(1)
                        .err())
                .contains("topic absent does not exist");

        ledger.cluster
                .runCommand("credential", "issue", "venue2", "--role", "gateway", "--sources", "2")
                .assertExitStatus(0);
        assertThat(ledger.consumeToEnd(
                                topic,
                                "--config",
                                getCredential("venue2"),
                                "--dead-letter-topic",
                                broker.createTopic(1))
                        .assertExitStatus(1)
                        .err())
                .contains("offset 0: rejected: forbidden");

        ledger.cluster
                .runCommand("credential", "issue", "venue1", "--role", "gateway", "--sources", "1")
                .assertExitStatus(0);
        assertCounts(
                ledger.consumeToEnd(
                        topic,
                        "--config",
                        getCredential("venue1"),
                        "--bootstrap-server",
                        broker.getSaslAddress(),
                        "--client-properties",
                        writeSaslProperties("password=\"" + Broker.PASSWORD + "\";")),
                2,
                0,
                0);
    }

    /** The process logs at DEBUG and prints stack traces. */
    private void assertSaslError(String topic, String passwordClause, String expectedMessage) throws IOException {
        try (JavaProcess consumer = ledger.startConsumer(
                topic,
                "--bootstrap-server",
                broker.getSaslAddress(),
                "--client-properties",
                writeSaslProperties(passwordClause))) {
            assertThat(consumer.waitForExit()).isEqualTo(1);
            assertThat(consumer.getOutput()).contains(expectedMessage).doesNotContain("secret");
        }
    }

    private static Path writeSaslProperties(String passwordClause) throws IOException {
        return Files.writeString(
                directory.resolve("sasl.properties"),
                "security.protocol=SASL_PLAINTEXT\nsasl.mechanism=PLAIN\nsasl.jaas.config="
                        + "org.apache.kafka.common.security.plain.PlainLoginModule required username=\"ruthven\" "
                        + passwordClause);
    }

    private static Path getCredential(String name) {
        return ledger.cluster.getCluster().getConfigFile().resolveSibling("credentials/" + name + ".properties");
    }

    private static long findPosition(String fillId) {
        return ledger.cluster
                .runJson("fills", "get", "--trade-date", TRADE_DATE, "--source", 1, "--fill-id", fillId)
                .get("position")
                .asLong();
    }

    private static void assertCounts(CommandResult result, int applied, int duplicate, int deadLetters) {
        JsonNode counts = result.assertExitStatus(0).getJson();
        assertThat(List.of("applied", "duplicate", "dead_letters"))
                .extracting(name -> counts.get(name).asInt())
                .containsExactly(applied, duplicate, deadLetters);
    }
}
