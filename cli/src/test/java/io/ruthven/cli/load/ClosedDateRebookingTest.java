package io.ruthven.cli.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.cli.framework.Polling;
import io.ruthven.cli.local.LocalClusterSettings;
import io.ruthven.cli.testing.ClusterFixture;
import io.ruthven.cli.testing.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A source's backlog of March 2 arrives after that date was closed. */
class ClosedDateRebookingTest {
    private static final String OPTION = "--rebook-closed-dates";
    private static final String HEADER =
            "trade_date,source,fill_id,account_id,instrument_id,quantity,price,action,original_fill_id,group_id\n";
    private static final String SENT_ROWS = "2026-03-02,1,sent,1,1,1,10,,,\n2026-03-03,1,sent,1,1,2,10,,,\n";

    @TempDir
    Path directory;

    private ClusterFixture cluster;

    @BeforeEach
    void startCluster() throws IOException {
        startCluster(LocalClusterSettings.DEFAULT);
    }

    private void startCluster(LocalClusterSettings settings) throws IOException {
        cluster = ClusterFixture.start(Files.createTempDirectory(directory, "cluster"), settings.withReplicaCount(1));
        cluster.loadCsv("instruments", "instrument_id,symbol,multiplier\n1,ACME,1\n2,OIL,1\n")
                .assertExitStatus(0);
        cluster.loadCsv("accounts", "account_id,name\n1,alpha\n").assertExitStatus(0);
        loadFills(SENT_ROWS).assertExitStatus(0);
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    /** A restore has opened the date again, and the rebooked trades were resent from an archive. */
    @Test
    void tradeOfAnOpenDateIsADuplicateOfItsRebookedCopy() {
        loadFills("2026-03-03,1,late-20260302:late,1,1,4,10,,,\n").assertExitStatus(0);

        loadFills("2026-03-02,1,late,1,1,4,10,,,\n2026-03-02,1,new,1,1,8,10,,,\n", OPTION)
                .assertExitStatus(0);
        assertThat(getQuantity()).isEqualTo("15");

        loadFills("2026-03-03,1,bust,,,,,cancel,late,\n", OPTION, "--value", "original_trade_date=2026-03-02")
                .assertExitStatus(0);
        assertThat(getQuantity()).isEqualTo("11");
    }

    @Test
    void booksEachMissingTradeOnceAlthoughFurtherDatesClose() {
        String rows = SENT_ROWS
                + "2026-03-02,1,late,1,1,4,10,,,\n2026-03-02,1,late,1,1,4,10,,,\n2026-03-02,2,sent,1,1,8,10,,,\n"
                + "2026-03-02,1," + "x".repeat(64) + ",1,1,16,10,,,\n"
                + "2026-03-02,1,leg-1,1,1,32,10,,,g\n2026-03-02,1,leg-2,1,1,64,10,,,g\n"
                + "2026-03-02,1,bust,,,,,cancel,busted,\n2026-03-02,1,busted,1,1,1000,10,,,\n"
                + "2026-03-02,1,wrong,1,1,2000,10,,,\n2026-03-02,1,fix,1,1,128,10,correct,wrong,\n";
        runEndOfDay("2026-03-03");
        assertThat(loadFills(rows).assertExitStatus(1).err()).contains("date_closed", OPTION);
        assertThat(getQuantity()).isEqualTo("3");

        for (int run = 0; run < 2; run++) {
            loadFills(rows, OPTION).assertExitStatus(0);
            assertThat(getQuantity()).isEqualTo("255");
        }
        loadFills("2026-03-04,1,next,1,1,256,10,,,\n").assertExitStatus(0);
        runEndOfDay("2026-03-04");
        JsonNode counts = loadFills(rows, OPTION).assertExitStatus(0).getJson();

        assertThat(counts.get("duplicate").asInt()).isEqualTo(12);
        assertThat(getQuantity()).isEqualTo("511");
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void refusesRowsThatWouldHaveAnotherEffect(int version) throws IOException {
        stopCluster();
        startCluster(
                LocalClusterSettings.DEFAULT.withServerSetting("max_state_machine_version", Integer.toString(version)));
        loadFills("2026-03-02,1,early-bust,,,,,cancel,busted,\n").assertExitStatus(0);
        cluster.loadCsv(
                        "splits",
                        "trade_date,booking_id,instrument_id,numerator,denominator,reason\n2026-03-03,s,2,2,1,ratio\n")
                .assertExitStatus(0);
        runEndOfDay("2026-03-03");

        String errors = loadFills("""
2026-03-02,1,sent,1,1,5,10,,,
2026-03-02,1,busted,1,1,4,10,,,
2026-03-02,1,late-bust,,,,,cancel,sent,
""", OPTION).assertExitStatus(1).err();

        assertThat(errors).contains("contents_differ", "a pending amendment names it", "original_date_closed");
        if (version == 2) {
            assertThat(loadFills("2026-03-02,1,old-units,1,2,8,10,,,\n", OPTION)
                            .assertExitStatus(1)
                            .err())
                    .contains("a split has changed its units");
        }
        assertThat(getQuantity()).isEqualTo("3");
    }

    @Test
    void splitThatIsBookedAfterARebookingConvertsTheFill() {
        runEndOfDay("2026-03-03");
        loadFills("2026-03-02,1,late,1,1,4,10,,,\n", OPTION).assertExitStatus(0);
        cluster.loadCsv(
                        "splits",
                        "trade_date,booking_id,instrument_id,numerator,denominator,reason\n2026-03-03,s,1,2,1,ratio\n")
                .assertExitStatus(0);

        assertThat(getQuantity()).isEqualTo("12");
    }

    @Test
    void refusesFillsThatAnOpeningOrTheAdjustmentOfADismissedAmendmentHolds() {
        loadFills("2026-03-02,1,fix,1,1,60,10,correct,wrong,\n").assertExitStatus(0);
        cluster.loadCsv(
                        "positions",
                        "account_id,instrument_id,quantity,cash\n1,2,100,-1000\n",
                        "--trade-date=2026-03-03")
                .assertExitStatus(0);
        runEndOfDay("2026-03-03");
        cluster.runJson(
                "pending", "dismiss", "--trade-date=2026-03-02", "--source=1", "--fill-id=fix", "--reason=adjusted");

        CommandResult result =
                loadFills("2026-03-02,1,wrong,1,1,100,10,,,\n2026-03-02,1,opened,1,2,100,10,,,\n", OPTION);

        assertThat(result.getJson().get("applied").asInt()).isZero();
        assertThat(result.err()).contains("a pending amendment names it", "an opening position");
    }

    @Test
    void findsARebookedFillThatTheFileAlsoListsUnderItsNewId() {
        runEndOfDay("2026-03-03");
        String row = "2026-03-02,1,late,1,1,4,10,,,\n";
        loadFills(row + "2026-03-04,1,next,1,1,8,10,,,\n", OPTION).assertExitStatus(0);
        runEndOfDay("2026-03-04");

        loadFills(row + "2026-03-03,1,late-20260302:late,1,1,4,10,,,\n", OPTION).assertExitStatus(0);

        assertThat(getQuantity()).isEqualTo("15");
    }

    @Test
    void splitThatIsBookedBeforeARebookingConvertsTheFill() {
        cluster.loadCsv(
                        "splits",
                        "trade_date,booking_id,instrument_id,numerator,denominator,reason\n2026-03-03,s,1,2,1,ratio\n")
                .assertExitStatus(0);
        runEndOfDay("2026-03-04");
        loadFills("2026-03-02,1,late,1,1,4,10,,,\n", OPTION).assertExitStatus(0);

        assertThat(getQuantity()).isEqualTo("12");
    }

    @Test
    void bookedCommandsThatSpanAClosedAndAnOpenDateAreDuplicates() {
        String rows = HEADER.strip() + ",original_trade_date\n2026-03-03,1,fix,1,2,60,10,correct,sent,,2026-03-02\n"
                + "2026-03-02,1,leg-1,1,1,1,10,,,g,\n2026-03-03,1,leg-2,1,1,1,10,,,g,\n";
        cluster.loadCsv("fills", rows).assertExitStatus(0);
        cluster.loadCsv(
                        "positions",
                        "account_id,instrument_id,quantity,cash\n1,2,100,-1000\n",
                        "--trade-date=2026-03-03")
                .assertExitStatus(0);
        runEndOfDay("2026-03-03");

        assertThat(cluster.loadCsv("fills", rows, OPTION)
                        .assertExitStatus(0)
                        .getJson()
                        .get("duplicate")
                        .asInt())
                .isEqualTo(3);
    }

    @Test
    void refusesACorrectionWhoseIdWouldBeHashed() {
        runEndOfDay("2026-03-03");
        String rows = "2026-03-02,1,late,1,1,4,10,,,\n2026-03-02,1," + "x".repeat(64) + ",1,1,8,10,correct,late,\n";

        assertThat(loadFills(rows, OPTION).assertExitStatus(1).err()).contains("too long to keep its rank");
    }

    @Test
    void archivesReplaceDeletedHistory() throws IOException {
        String rows = SENT_ROWS
                + "2026-03-02,1,wrong,1,1,50,10,,,\n2026-03-02,1,fix,1,2,60,10,correct,wrong,\n2026-03-02,1,bust,,,,,cancel,wrong,\n";
        loadFills(rows).assertExitStatus(0);
        cluster.loadCsv("accounts", "account_id,name\n2,beta\n").assertExitStatus(0);
        cluster.loadCsv(
                        "positions",
                        "account_id,instrument_id,quantity,cash\n2,1,100,-1000\n",
                        "--trade-date=2026-03-03")
                .assertExitStatus(0);
        runEndOfDay("2026-03-03");
        rows += "2026-03-02,1,rebooked,1,1,4,10,,,\n";
        loadFills(rows, OPTION).assertExitStatus(0);
        runEndOfDay("2026-03-04");
        cluster.runJson("history", "delete", "--through-date=2026-03-04");
        assertThat(Polling.waitUntil(
                        Duration.ofMinutes(1),
                        () -> loadFills(SENT_ROWS, OPTION).err().contains("pass --extracts")))
                .isTrue();

        rows += "2026-03-02,1,missing,1,1,8,10,,,\n";
        String extracts = "--extracts=" + directory.resolve("eod");
        for (String name : List.of("2026-03-03", "2026-03-04", "2026-03-04/fills-2026-03-03.csv.gz")) {
            Path moved = Files.move(directory.resolve("eod/" + name), directory.resolve("moved"));
            assertThat(loadFills(rows, OPTION, extracts).assertExitStatus(1).err())
                    .contains("cannot tell which fills are booked");
            Files.move(moved, directory.resolve("eod/" + name));
        }
        for (int expectedCount : List.of(1, 0)) {
            assertThat(loadFills(rows, OPTION, extracts)
                            .assertExitStatus(0)
                            .getJson()
                            .get("applied")
                            .asInt())
                    .isEqualTo(expectedCount);
        }
        assertThat(loadFills("2026-03-02,1,opened,2,1,1,10,,,\n", OPTION, extracts)
                        .err())
                .contains("an opening position");
        assertThat(cluster.runJson("positions", "--account=1").findValuesAsString("quantity"))
                .containsExactly("15", "0");
    }

    @Test
    void reportsAFillThatReusesACancelledId() {
        String fill = "2026-03-02,1,reused,1,1,100,10,,,\n";
        String rows = fill + "2026-03-02,1,bust,,,,,cancel,reused,\n";
        loadFills(rows).assertExitStatus(0);
        runEndOfDay("2026-03-03");

        loadFills(rows, OPTION).assertExitStatus(0);
        assertThat(loadFills(rows + fill, OPTION).assertExitStatus(1).err()).contains("the fill is not booked");
    }

    @Test
    void fillOfARetiredInstrumentIsNotBookedToTheNextOwnerOfItsSymbol() {
        cluster.loadCsv(
                        "expiries",
                        "trade_date,booking_id,instrument_id,settlement_price,reason\n2026-03-02,E,2,10,expiry\n")
                .assertExitStatus(0);
        runEndOfDay("2026-03-03");
        String row = "2026-03-02,1,late,1,OIL,4,9,,,\n";
        assertThat(loadFills(row, OPTION).assertExitStatus(1).err()).contains("CASH instrument");
        assertThat(loadFills(row.replace("OIL", "2"), OPTION)
                        .assertExitStatus(1)
                        .err())
                .contains("CASH instrument");

        cluster.loadCsv("instruments", "instrument_id,symbol,multiplier\n3,OIL,100\n")
                .assertExitStatus(0);
        assertThat(loadFills(row, OPTION).assertExitStatus(1).err()).contains("has been retired since");

        cluster.runJson(
                "cut",
                "release",
                cluster.runJson(
                                "eod",
                                "--trade-date=2026-03-03",
                                "--output-directory",
                                directory.resolve("eod/2026-03-03"))
                        .get("position"));
        assertThat(loadFills(row, OPTION).assertExitStatus(1).err()).contains("pass --extracts");
        assertThat(loadFills(row, OPTION, "--extracts=" + directory.resolve("eod"))
                        .assertExitStatus(1)
                        .err())
                .contains("has been retired since");
    }

    private CommandResult loadFills(String rows, Object... options) {
        return cluster.loadCsv("fills", HEADER + rows, options);
    }

    private void runEndOfDay(String date) {
        cluster.runJson(
                "eod", "--trade-date", date, "--output-directory", directory.resolve("eod/" + date), "--confirm");
    }

    private String getQuantity() {
        JsonNode rows = cluster.runJson("positions", "--account=1").get("rows");
        assertThat(rows).hasSize(1);
        return rows.get(0).get("quantity").asString();
    }
}
