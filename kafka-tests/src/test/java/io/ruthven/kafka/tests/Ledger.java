package io.ruthven.kafka.tests;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.cli.local.LocalClusterSettings;
import io.ruthven.cli.testing.ClusterFixture;
import io.ruthven.cli.testing.CommandResult;
import io.ruthven.client.RuthvenClient;
import io.ruthven.kafka.HistoryCheck;
import io.ruthven.protocol.wire.PositionRow;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A cluster with four accounts and one instrument, and the {@code kafka} commands against it and the shared broker. */
final class Ledger implements AutoCloseable {
    static final String TRADE_DATE = "2024-01-31";
    static final int ACCOUNT_COUNT = 4;

    final Broker broker = Broker.getShared();
    final ClusterFixture cluster;
    private final Path directory;

    Ledger(Path directory, int replicaCount) throws IOException {
        this(directory, LocalClusterSettings.DEFAULT.withReplicaCount(replicaCount));
    }

    Ledger(Path directory, LocalClusterSettings topology) throws IOException {
        this.directory = directory;
        cluster = ClusterFixture.start(
                directory,
                topology.withServerSetting("threading", "blocking")
                        .withJvmOptions("-Xms512m", "-Xmx512m", "-Xmn128m", "-XX:TieredStopAtLevel=1"));
        cluster.loadCsv("accounts", "account_id,name\n1,one\n2,two\n3,three\n4,four\n")
                .assertExitStatus(0);
        cluster.loadCsv("instruments", "instrument_id,symbol,multiplier\n1,A,1\n")
                .assertExitStatus(0);
    }

    /** Returns a purchase of one unit. */
    static String formatFill(String tradeDate, String fillId, int accountId) {
        return "{\"trade_date\":\"" + tradeDate + "\",\"source\":1,\"fill_id\":\"" + fillId + "\",\"account_id\":"
                + accountId + ",\"instrument_id\":1,\"quantity\":\"1\",\"price\":\"2.5\"}";
    }

    static List<String> formatFills(String idPrefix, int count) {
        return formatFills(TRADE_DATE, idPrefix, count);
    }

    static List<String> formatFills(String tradeDate, String idPrefix, int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> formatFill(tradeDate, idPrefix + index, 1 + index % ACCOUNT_COUNT))
                .toList();
    }

    static JsonNode parseValue(ConsumerRecord<String, String> record) {
        return JsonMapper.shared().readTree(record.value());
    }

    /** Creates a topic, and initializes a consumer group of the same name. */
    String createFillTopic(int partitionCount) {
        String topic = broker.createTopic(partitionCount);
        initializeGroup(topic).assertExitStatus(0);
        return topic;
    }

    CommandResult initializeGroup(String topic) {
        return CommandResult.runCommand(
                "kafka",
                "init",
                "--bootstrap-server",
                broker.getAddress(),
                "--topic",
                topic,
                "--group",
                topic,
                "--json");
    }

    CommandResult consumeToEnd(String topic, Object... options) {
        return CommandResult.runCommand(listArguments("consume", topic, options, "--until-end", "--group", topic));
    }

    CommandResult publishToEnd(String topic, Object... options) {
        return CommandResult.runCommand(listArguments("publish", topic, options, "--until", getPosition()));
    }

    JavaProcess startConsumer(String topic, Object... options) throws IOException {
        return JavaProcess.startCommand(directory, listArguments("consume", topic, options, "--group", topic));
    }

    JavaProcess startPublisher(String topic, Object... options) throws IOException {
        return JavaProcess.startCommand(directory, listArguments("publish", topic, options));
    }

    void bookFills(String idPrefix, int count) {
        StringBuilder csv = new StringBuilder("trade_date,source,fill_id,account_id,instrument_id,quantity,price\n");
        for (int index = 0; index < count; index++) {
            csv.append(TRADE_DATE + ",1," + idPrefix + index + "," + (1 + index % ACCOUNT_COUNT) + ",1,1,2.5\n");
        }
        cluster.loadCsv("fills", csv.toString()).assertExitStatus(0);
    }

    long getPosition() {
        return runWithClient(HistoryCheck::fetchLastPosition);
    }

    long getPublishedPosition(String topic) {
        return broker.getCommittedOffset("ruthven-publish-" + topic, topic, 0);
    }

    long getTotalQuantity() {
        return listRows().stream()
                .mapToLong(row -> row.quantity().longValueExact())
                .sum();
    }

    /**
     * Reads {@code topic} as the guide describes, and asserts that each partition is in log order and that the changes add
     * up to the cluster's rows. Returns the bookings that no rewind has withdrawn.
     */
    List<JsonNode> assertPublishedRows(String topic) {
        Map<Integer, List<JsonNode>> partitions = new HashMap<>();
        for (ConsumerRecord<String, String> record : broker.readRecords(topic)) {
            List<JsonNode> bookings = partitions.computeIfAbsent(record.partition(), unused -> new ArrayList<>());
            JsonNode value = parseValue(record);
            long position = value.get("position").asLong();
            switch (value.get("type").asString()) {
                case "rewind" ->
                    bookings.removeIf(booking -> booking.get("position").asLong() > position);
                case "booking" -> bookings.add(value);
                default -> assertThat(value.get("type").asString()).isEqualTo("cut");
            }
        }
        partitions
                .values()
                .forEach(bookings -> assertThat(bookings.stream()
                                .map(booking -> booking.get("position").asLong())
                                .toList())
                        .isSorted());
        List<JsonNode> bookings =
                partitions.values().stream().flatMap(Collection::stream).toList();
        Map<String, BigDecimal> published = new TreeMap<>();
        for (JsonNode booking : bookings) {
            if (booking.has("quantity_change")) {
                addAmounts(
                        published,
                        booking.get("account_id") + "/" + booking.get("instrument_id"),
                        new BigDecimal(booking.get("quantity_change").asString()),
                        new BigDecimal(booking.get("cash_change").asString()));
            }
        }
        Map<String, BigDecimal> expected = new TreeMap<>();
        listRows()
                .forEach(row ->
                        addAmounts(expected, row.accountId() + "/" + row.instrumentId(), row.quantity(), row.cash()));
        assertThat(published).isNotEmpty().isEqualTo(expected);
        return bookings;
    }

    @Override
    public void close() {
        cluster.close();
    }

    private static void addAmounts(Map<String, BigDecimal> sums, String row, BigDecimal quantity, BigDecimal cash) {
        sums.merge(row + " quantity", quantity.setScale(10), BigDecimal::add);
        sums.merge(row + " cash", cash.setScale(10), BigDecimal::add);
    }

    private List<PositionRow> listRows() {
        return runWithClient(client -> IntStream.rangeClosed(1, ACCOUNT_COUNT)
                .mapToObj(accountId -> client.readPositions(accountId).join().value())
                .flatMap(List::stream)
                .toList());
    }

    private <T> T runWithClient(Function<RuthvenClient, T> action) {
        try (RuthvenClient client = RuthvenClient.connect(cluster.getCluster().getConfigFile())) {
            return action.apply(client);
        }
    }

    /** {@code options} may name another broker or configuration file. */
    private Object[] listArguments(String command, String topic, Object[] options, Object... additional) {
        List<Object> arguments = new ArrayList<>(List.of("kafka", command, "--topic", topic, "--json"));
        Stream.of(options, additional).flatMap(Stream::of).forEach(arguments::add);
        if (!arguments.contains("--bootstrap-server")) {
            arguments.addAll(List.of("--bootstrap-server", broker.getAddress()));
        }
        if (!arguments.contains("--config")) {
            arguments.addAll(List.of("--config", cluster.getCluster().getConfigFile()));
        }
        return arguments.toArray();
    }
}
