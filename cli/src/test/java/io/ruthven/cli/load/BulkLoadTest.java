package io.ruthven.cli.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.cli.local.LocalClusterSettings;
import io.ruthven.cli.testing.ClusterFixture;
import io.ruthven.cli.testing.CommandResult;
import io.ruthven.client.NameResolver;
import io.ruthven.client.RuthvenClient;
import io.ruthven.csv.booking.ReferenceIndex;
import io.ruthven.protocol.command.Account;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test opens its own instruments, in the same accounts and on the same date. */
class BulkLoadTest {
    private static final String HEADER = "account_id,instrument_id,quantity,cash,reason,booking_id\n";
    private static final String DATE = "2026-03-02";
    private static final int ACCOUNT_COUNT = 600;
    private static final int INSTRUMENTS_PER_TEST = 400;

    @TempDir
    static Path directory;

    private static ClusterFixture cluster;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = ClusterFixture.start(directory, LocalClusterSettings.DEFAULT.withReplicaCount(1));
        defineReferenceData(cluster);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void batchesGiveTheResultsAndMessagesOfSingleOpeningsThroughRepeatsAndCorrections() throws IOException {
        List<String> batched = runLoads(0, 1);
        List<String> single = runLoads(INSTRUMENTS_PER_TEST, Integer.MAX_VALUE);

        assertThat(batched).isEqualTo(single);
        assertThat(batched.get(0)).contains("unknown_account", "excess_decimals", "overflow");
        assertThat(batched.get(2)).contains("\"applied\":1,", "\"conflict\":1,");
        assertThat(readBalances(1, 0)).hasSize(INSTRUMENTS_PER_TEST).isEqualTo(readBalances(1, INSTRUMENTS_PER_TEST));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, ReferenceIndex.MAX_PREFETCHED_ROW_COUNT})
    void accountFileOfAnySizeKeepsUnstatedFieldsAndTheSpellingOfADesk(int paddingRowCount) {
        int id = 5_000_000 + 10 * paddingRowCount;
        String desk = "Desk" + id;
        String header = "account_id,name,desk\n";
        cluster.loadCsv("accounts", header + id + ",a," + desk + "\n" + (id + 1) + ",b,\n")
                .assertExitStatus(0);
        String padding = IntStream.range(0, paddingRowCount)
                .mapToObj(index -> (id + 2 + index) + ",padding,\n")
                .collect(Collectors.joining());

        assertThat(cluster.loadCsv("accounts", header + id + ",N/A,\n" + padding)
                        .assertExitStatus(2)
                        .err())
                .contains("marks a missing value");
        cluster.loadCsv(
                        "accounts",
                        header + id + ",c,\n" + (id + 1) + ".0,," + desk.toUpperCase(Locale.ROOT) + "\n" + padding,
                        "--min-batched-rows=1")
                .assertExitStatus(0);
        try (RuthvenClient client = RuthvenClient.connect(cluster.getCluster().getConfigFile())) {
            assertThat(new NameResolver(client)
                            .selectAccounts(List.of("b", "c"), false)
                            .join())
                    .contains(new Account(id, "c", desk), new Account(id + 1, "b", desk));
        }
    }

    @Test
    void repeatedRowInAnyFileIsRefusedBeforeAnythingIsSent() {
        int offset = 2 * INSTRUMENTS_PER_TEST;
        List<String> rows = createRows(offset);
        Path first = writeRows(rows.subList(0, 1000));
        Path second = writeRows(List.of(rows.get(1000), rows.get(7), rows.get(1000)));

        assertThat(loadPositions(cluster, 1, first, second).assertExitStatus(2).err())
                .contains(
                        second + ", line 3", "instrument_id", first + ", line 9 opens the same account and instrument");
        assertThat(loadPositions(cluster, 1, second).assertExitStatus(2).err())
                .contains(second + ", line 4", ": line 2 opens the same account and instrument; sum the two rows");
        assertThat(readBalances(1, offset)).isEmpty();

        Path rest = writeRows(rows.subList(1000, rows.size()));
        assertThat(countRows(loadPositions(cluster, 1, first, rest), "applied")).isEqualTo(rows.size());
    }

    @Test
    void filesOfTheSameAccountsLoadInBatchesOneAfterAnother() {
        long firstPosition = readPosition(cluster);
        for (int instrumentId = 1201; instrumentId <= 1203; instrumentId++) {
            String suffix = "," + instrumentId + ",1,0,,";
            Path file = writeRows(IntStream.rangeClosed(1, ACCOUNT_COUNT)
                    .mapToObj(accountId -> accountId + suffix)
                    .toList());
            assertThat(countRows(loadPositions(cluster, 1, file), "applied")).isEqualTo(ACCOUNT_COUNT);
            assertThat(countRows(loadPositions(cluster, 1, file), "duplicate")).isEqualTo(ACCOUNT_COUNT);
        }
        assertThat(readPosition(cluster) - firstPosition).isLessThan(2 * ACCOUNT_COUNT);
    }

    @Test
    void processesShareTheLoadOfAShardedClusterBySlices(@TempDir Path shardedDirectory) throws IOException {
        try (ClusterFixture sharded = ClusterFixture.start(
                shardedDirectory,
                LocalClusterSettings.DEFAULT
                        .withReplicaCount(1)
                        .withShardCount(3)
                        .withSliceCount(4))) {
            defineReferenceData(sharded);
            List<String> rows = createRows(0);
            Path file = writeRows(rows);

            long appliedCount = Stream.of("0", "1-3")
                    .parallel()
                    .mapToLong(slices -> countRows(loadPositions(sharded, 1, file, "--slices", slices), "applied"))
                    .sum();

            assertThat(appliedCount).isEqualTo(rows.size());
            assertThat(countRows(loadPositions(sharded, 1, file), "duplicate")).isEqualTo(rows.size());
            Path lowerKeys = writeRows(List.of("1,1000,7,0,,", "2,1000,7,0,,"));
            assertThat(countRows(loadPositions(sharded, 1, lowerKeys), "applied"))
                    .isEqualTo(2);
            assertThat(sharded.runJson("positions", "--account", 2).get("rows").valueStream())
                    .map(row -> row.get("quantity").asString() + " "
                            + row.get("cash").asString())
                    .containsExactly("1 -1.25", "0 -2.25", "-1 -3.25", "-2 -4.25", "7 0");
            assertThat(sharded.runJson("cut", "create", "--output", shardedDirectory.resolve("a.cut"))
                            .findValue("row_count")
                            .asLong())
                    .isEqualTo(rows.size() + 2);
        }
    }

    @Test
    void historyShowsEachRowOfABatchWhichIsReversedAndLoadedAgainAsAWhole(@TempDir Path otherDirectory)
            throws IOException {
        try (ClusterFixture other =
                ClusterFixture.start(otherDirectory, LocalClusterSettings.DEFAULT.withReplicaCount(1))) {
            other.loadCsv("accounts", "account_id,name\n1,one\n", "--min-batched-rows", 1)
                    .assertExitStatus(0);
            other.loadCsv("instruments", "instrument_id,symbol,multiplier\n1,A,1\n2,B,1\n")
                    .assertExitStatus(0);
            Path wrong = writeRows(List.of("1,1,10,-5,,", "1,2,20,-6,,"));
            loadPositions(other, 1, wrong).assertExitStatus(0);
            String bookingId = "openings:229:0:0/0";
            other.loadCsv(
                            "reversals",
                            "trade_date,booking_id,original_booking_id,reason\n" + DATE + ",R," + bookingId
                                    + ",error\n")
                    .assertExitStatus(0);

            assertThat(loadPositions(other, 1, wrong).assertExitStatus(1).err()).contains("already_reversed");
            assertThat(countRows(loadPositions(other, 1, writeRows(List.of("1,1,10,-5,,", "1,2,21,-6,,"))), "applied"))
                    .isEqualTo(2);
            assertThat(other.runJson("positions", "--account", 1).get("rows").findValuesAsString("quantity"))
                    .containsExactly("10", "21");

            Path export = otherDirectory.resolve("history.csv");
            other.runCommand("fills", "export", "--all-commands", "--output", export)
                    .assertExitStatus(0);
            assertThat(Files.readAllLines(export))
                    .anyMatch(line -> line.contains("put_account,") && line.contains("name=one"))
                    .filteredOn(line -> line.contains(",opening_position,") && line.contains(bookingId))
                    .hasSize(4);
            // The archive's count of bookings must equal the control totals.
            other.runCommand(
                            "eod",
                            "--trade-date",
                            "2026-03-03",
                            "--output-directory",
                            otherDirectory.resolve("eod"),
                            "--confirm")
                    .assertExitStatus(0);
        }
    }

    @Test
    void batchesOfAccountsKeepOmittedFieldsAndRefuseContradictions() {
        String header = "account_id,name,desk\n";
        cluster.loadCsv("accounts", header + "9002,b,Rates\n9001,a,RATES\n9002,b,rates\n", "--min-batched-rows", 1)
                .assertExitStatus(0);
        cluster.loadCsv("accounts", header + "9003,c,\n9001,renamed,\n9002,b,Credit\n", "--min-batched-rows", 1)
                .assertExitStatus(0);

        assertThat(cluster.loadCsv("accounts", header + "9004,d,\n9001,x,\n9004,e,\n", "--min-batched-rows", 1)
                        .assertExitStatus(2)
                        .err())
                .contains("line 4", "line 2 has the same key and different contents");
        try (RuthvenClient client = RuthvenClient.connect(cluster.getCluster().getConfigFile())) {
            assertThat(client.listAccounts().join().value())
                    .endsWith(
                            new Account(9001, "renamed", "Rates"),
                            new Account(9002, "b", "Credit"),
                            new Account(9003, "c", ""));
        }
    }

    /** Returns the output of a load with bad rows, its repeat, a corrected file and a part of it. */
    private static List<String> runLoads(int offset, int minBatchedRowCount) throws IOException {
        List<String> rows = createRows(offset);
        rows.add(5, "9999," + (offset + 1) + ",1,0,,");
        rows.add(50, "2," + (offset + 399) + ",0.5,0,,");
        rows.add(500, "3," + (offset + 399) + ",1e30,0,,");
        rows.add(700, "4," + (offset + 399) + ",1,0,,own-" + offset);
        rows.add(900, "5," + (offset + 399) + ",1,0,another reason,");
        List<String> outputs = new ArrayList<>();
        outputs.add(describeLoad(rows, minBatchedRowCount));
        outputs.add(describeLoad(rows, minBatchedRowCount));
        rows.add("6," + (offset + 399) + ",1,0,,");
        rows.set(20, rows.get(20).replace(",,", "1,,"));
        outputs.add(describeLoad(rows, minBatchedRowCount));
        outputs.add(describeLoad(rows.subList(10, 40), Integer.MAX_VALUE));
        return outputs;
    }

    private static String describeLoad(List<String> rows, int minBatchedRowCount) throws IOException {
        Path file = writeRows(rows);
        Path results = directory.resolve("results.csv");
        CommandResult result = loadPositions(cluster, minBatchedRowCount, file, "--results", results);
        return result.exitStatus()
                + result.getJson().toString()
                + result.err()
                        .lines()
                        .filter(line -> !line.endsWith("/s)"))
                        .collect(Collectors.joining("\n"))
                        .replace(file.toString(), "FILE")
                + Files.readString(results).replaceAll(",\\d+,", ",POSITION,");
    }

    /** Account 1 has more rows than a batch. The others have four. */
    private static List<String> createRows(int offset) {
        List<String> rows = new ArrayList<>();
        for (int accountId = 1; accountId <= ACCOUNT_COUNT; accountId++) {
            for (int index = 1; index <= (accountId == 1 ? INSTRUMENTS_PER_TEST : 4); index++) {
                rows.add(accountId + "," + (offset + index) + "," + (accountId - index) + ",-" + index + ".25,,");
            }
        }
        Collections.shuffle(rows, new Random(1));
        return rows;
    }

    private static Path writeRows(List<String> rows) {
        return cluster.writeCsv("positions", HEADER + String.join("\n", rows) + "\n");
    }

    private static void defineReferenceData(ClusterFixture target) {
        target.loadCsv("accounts", "account_id,name\n" + formatDefinitions(ACCOUNT_COUNT, ""))
                .assertExitStatus(0);
        target.loadCsv("instruments", "instrument_id,symbol,multiplier\n" + formatDefinitions(1203, ",1"))
                .assertExitStatus(0);
    }

    private static String formatDefinitions(int count, String suffix) {
        return IntStream.rangeClosed(1, count)
                .mapToObj(id -> id + ",N" + id + suffix + "\n")
                .collect(Collectors.joining());
    }

    private static CommandResult loadPositions(ClusterFixture target, int minBatchedRowCount, Object... arguments) {
        return target.runCommand(Stream.concat(
                        Stream.of(
                                "load",
                                "positions",
                                "--json",
                                "--trade-date",
                                DATE,
                                "--min-batched-rows",
                                minBatchedRowCount),
                        Stream.of(arguments))
                .toArray());
    }

    private static long countRows(CommandResult result, String status) {
        return result.assertExitStatus(0).getJson().get(status).asLong();
    }

    private static long readPosition(ClusterFixture target) {
        return target.runJson("status").findValue("applied_position").asLong();
    }

    private static List<String> readBalances(int accountId, int offset) {
        return cluster.runJson("positions", "--account", accountId)
                .get("rows")
                .valueStream()
                .filter(row ->
                        (row.get("instrument_id").asInt() - 1) / INSTRUMENTS_PER_TEST == offset / INSTRUMENTS_PER_TEST)
                .map(row -> row.get("quantity") + " " + row.get("cash"))
                .toList();
    }
}
