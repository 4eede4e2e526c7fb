package io.ruthven.cli.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.cli.local.LocalClusterSettings;
import io.ruthven.cli.testing.ClusterFixture;
import io.ruthven.cli.testing.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The tests share one cluster, and each uses its own accounts. */
class LoadCommandTest {
    private static final String FILL_COLUMNS = "trade_date,source,fill_id,account_id,instrument_id,quantity,price";
    private static final LocalClusterSettings ONE_REPLICA = LocalClusterSettings.DEFAULT.withReplicaCount(1);

    @TempDir
    static Path directory;

    private static ClusterFixture cluster;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = ClusterFixture.start(directory, ONE_REPLICA);
        cluster.loadCsv(
                        "instruments",
                        "instrument_id,symbol,multiplier,price_scale\n1,ACME,1,2\n2,7203,1,\n3,CALL,100,\n4,SPLIT,1,\n")
                .assertExitStatus(0);
        cluster.loadCsv("accounts", "account_id,name\n1,one\n2,two\n3,three\n4,four\n5,five\n6,six\n7,seven\n")
                .assertExitStatus(0);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void readsNamesAndSidesFromASpreadsheet() {
        cluster.loadCsv("fills", """
                Fills of the day

                Trade Date;Source;Fill ID;Account Name;Symbol;Side;Qty;Price
                31.01.2024;1;a;ONE;acme;Buy;1.500;10,25
                31.01.2024;1;b;one;7203;SELL;3;2
                ;;;;;;;
                """).assertExitStatus(0);
        assertThat(readRows(cluster, "one")).containsExactly("1 1500 -15375", "2 -3 6");
    }

    @Test
    void malformedRowPreventsTheWholeLoad() {
        Path results = directory.resolve("unwritten.csv");
        CommandResult result = cluster.loadCsv(
                "fills", FILL_COLUMNS + "\n2024-01-31,2,a,2,1,5,1\n2024-01-31,2,b,2,1,five,1\n", "--results", results);
        assertThat(result.assertExitStatus(2).err()).contains(".csv, line 3, field quantity, value 'five'");
        assertThat(readRows(cluster, "two")).isEmpty();
        assertThat(results).doesNotExist();
    }

    @Test
    void reportsOneResultPerRowAndAppliesGroupsAtomically() throws IOException {
        Path results = directory.resolve("results/rows.csv");
        CommandResult result = cluster.loadCsv("fills", FILL_COLUMNS + """
                ,group_id
                2024-01-31,3,a,3,1,10,1,
                2024-01-31,3,a,3,1,10.0,1.00,
                2024-01-31,3,a,3,1,11,1,
                2024-01-31,3,b,3,1,1,1,first
                2024-01-31,3,c,3,1,1,1.001,first
                2024-01-31,3,d,3,1,1,1,second
                2024-01-31,3,e,3,NOPE,1,1,second
                2024-01-31,3,f,3,1,99999999999999999999,1,
                2024-01-31,3,g,3,1,2,1,first
                2024-01-31,3,h,3,2,-2,1,first
                """, "--results", results);

        assertThat(result.assertExitStatus(1).out())
                .isEqualTo("{\"applied\":3,\"duplicate\":1,\"conflict\":1,\"rejected\":5,\"unknown\":0}\n");
        assertThat(result.err()).contains("line 8, field instrument_id, value 'NOPE'");
        List<String> lines = Files.readAllLines(results);
        String firstPosition = lines.get(1).split(",", -1)[2];
        String groupPosition = lines.get(9).split(",", -1)[2];
        assertThat(lines)
                .containsExactly(
                        "row,status,position,reason",
                        "1,applied," + firstPosition + ",",
                        "2,duplicate," + firstPosition + ",",
                        "3,conflict," + firstPosition + ",contents_differ",
                        "4,rejected,,excess_decimals",
                        "5,rejected,,excess_decimals",
                        "6,rejected,,unknown_instrument",
                        "7,rejected,,unknown_instrument",
                        "8,rejected,,overflow",
                        "9,applied," + groupPosition + ",",
                        "10,applied," + groupPosition + ",");
        assertThat(readRows(cluster, "3")).containsExactly("1 12 -12", "2 -2 2");
    }

    @Test
    void namesACorrectionThatDoesNotPrevail() {
        cluster.loadCsv("accounts", "account_id,name\n40,forty\n").assertExitStatus(0);
        CommandResult result = cluster.loadCsv("fills", FILL_COLUMNS + """
                ,action,original_fill_id
                2024-01-31,40,a,40,1,100,1,,
                2024-01-31,40,0009,40,1,200,1,correct,a
                2024-01-31,40,0008,40,1,200,1,correct,a
                2024-01-31,40,000A,40,1,300,1,correct,a
                """);

        assertThat(result.assertExitStatus(0).err())
                .contains("line 5: another correction", "(applied: contents_differ)", "1 corrections changed no");
        assertThat(readRows(cluster, "forty")).containsExactly("1 200 -200");

        CommandResult grouped = cluster.loadCsv("fills", FILL_COLUMNS + """
                ,action,original_fill_id,group_id
                2024-01-31,40,b,40,1,1,1,,,g
                2024-01-31,40,0007,40,1,300,1,correct,a,g
                """);
        assertThat(grouped.err()).contains("one of the 2 rows of this group");
    }

    @Test
    void appliesAmendmentsAndListsPendingOnes() {
        cluster.loadCsv("fills", FILL_COLUMNS + """
                ,action,original_fill_id
                2024-01-31,4,fix,4,1,80,10,correct,a
                2024-01-31,4,a,4,1,100,10,,
                2024-01-31,4,bust,,,,,Cancel,lost
                """).assertExitStatus(0);

        assertThat(readRows(cluster, "4")).containsExactly("1 80 -800");
        assertThat(cluster.runJson("pending", "list").findValuesAsString("original_fill_id"))
                .containsExactly("lost");
        cluster.runJson(
                "pending",
                "dismiss",
                "--trade-date",
                "2024-01-31",
                "--source",
                4,
                "--fill-id",
                "bust",
                "--reason",
                "another firm's fill");
        assertThat(cluster.runJson("pending", "list").get("pending")).isEmpty();
    }

    @Test
    void booksEachBackOfficeFileOnce() {
        for (String expectedStatus : List.of("applied", "duplicate")) {
            List<CommandResult> results = List.of(
                    cluster.loadCsv(
                            "positions",
                            "account,symbol,quantity,cash\nfive,SPLIT,10,-100\nfive,CALL,2,-30\n",
                            "--trade-date",
                            "2024-01-31"),
                    cluster.loadCsv(
                            "adjustments",
                            "trade_date,booking_id,account_id,symbol,quantity,cash,reason\n2024-01-31,fee,5,SPLIT,0,-1.5,fee\n"),
                    cluster.loadCsv(
                            "transfers",
                            "trade_date,booking_id,from_account,to_account,symbol,quantity,price,reason\n2024-01-31,move,five,6,SPLIT,4,10,give-up\n"),
                    cluster.loadCsv(
                            "splits",
                            "trade_date,booking_id,symbol,numerator,denominator,reason\n2024-02-01,split,SPLIT,3,2,3 for 2\n"),
                    cluster.loadCsv(
                            "expiries",
                            "trade_date,booking_id,symbol,settlement_price,reason\n2024-01-31,expiry,CALL,0,worthless\n"));

            assertThat(results)
                    .map(result -> result.assertExitStatus(0)
                            .getJson()
                            .get(expectedStatus)
                            .asInt())
                    .containsExactly(2, 1, 1, 1, 1);
            assertThat(readRows(cluster, "5")).containsExactly("3 0 -30", "4 9 -61.5");
            assertThat(readRows(cluster, "6")).containsExactly("4 6 -40");
        }
    }

    @Test
    void opensAnotherClusterFromACut(@TempDir Path extract) throws IOException {
        cluster.loadCsv("fills", FILL_COLUMNS + "\n2024-01-31,7,a,7,2,-3,0.123456789\n")
                .assertExitStatus(0);
        cluster.runJson("cut", "create", "--output", extract.resolve("positions.cut"));
        try (ClusterFixture other = ClusterFixture.start(extract, ONE_REPLICA)) {
            other.runJson("load", "positions", extract, "--trade-date", "2027-01-01");
            CommandResult repeated = other.runCommand("load", "positions", extract, "--trade-date", "2027-01-02");

            assertThat(repeated.assertExitStatus(1).err()).contains("row_has_balance");
            assertThat(readRows(other, "seven")).containsExactly("2 -3 0.370370367");
        }
    }

    @Test
    void marksVersionIsImmutable() {
        Path rates = cluster.writeCsv("rates", "from_currency,to_currency,rate\neur,USD,1.1\n");
        Object[] options = {"--marks-version", "close", "--exchange-rates", rates};
        cluster.loadCsv("marks", "instrument_id,mark\n1,10\n3,0\n", options).assertExitStatus(0);
        cluster.loadCsv("marks", "symbol,mark\nCALL,0\nACME,10.00\n", options).assertExitStatus(0);
        JsonNode changed = cluster.loadCsv("marks", "instrument_id,mark\n1,11\n", options)
                .assertExitStatus(1)
                .getJson();
        assertThat(changed.get("status").asString()).isEqualTo("conflict");
    }

    @Test
    void refusesContradictoryRows() {
        assertRefused("accounts", "account_id,name\n8,a\n8,b\n", "line 2 has the same key");
        assertRefused("fills", FILL_COLUMNS + ",side\n2024-01-31,8,a,1,1,-5,1,buy\n", "contradicts side");
        assertRefused("fills", FILL_COLUMNS + ",original_fill_id\n2024-01-31,8,a,1,1,5,1,b\n", "set action");
        assertRefused("fills", FILL_COLUMNS + "\n2024-01-31,8,1.23457E+11,1,1,5,1\n", "rounded this ID");
        assertRefused(
                "splits",
                "trade_date,booking_id,symbol,numerator,denominator,reason\n2024-01-31,1.23457E+11,SPLIT,2,1,split\n",
                "rounded this ID");
    }

    @Test
    void refusesMarksFileWithoutRows() {
        CommandResult result = cluster.loadCsv("marks", "instrument_id,mark\n", "--marks-version", "empty");

        assertThat(result.assertExitStatus(2).err()).contains("no row follows the header");
    }

    private static void assertRefused(String kind, String contents, String expectedMessage) {
        assertThat(cluster.loadCsv(kind, contents).assertExitStatus(2).err()).contains(expectedMessage);
    }

    private static List<String> readRows(ClusterFixture fixture, String account) {
        return fixture.runJson("positions", "--account", account)
                .get("rows")
                .valueStream()
                .map(row -> row.get("instrument_id").intValue() + " "
                        + row.get("quantity").stringValue() + " "
                        + row.get("cash").stringValue())
                .toList();
    }
}
