package io.ruthven.cli.eod;

import static io.ruthven.cli.eod.Bookings.applyCommands;
import static io.ruthven.cli.eod.Bookings.createFill;
import static io.ruthven.cli.eod.Bookings.createId;
import static io.ruthven.cli.eod.Bookings.getDate;
import static io.ruthven.cli.eod.Bookings.readColumns;
import static java.math.BigDecimal.ONE;
import static java.math.BigDecimal.TEN;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.cli.testing.ClusterFixture;
import io.ruthven.cli.testing.CommandResult;
import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Correction;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.OpeningPosition;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.command.Transfer;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Runs {@code eod} and {@code fills} against replica processes. */
class EndOfDayTest {

    @TempDir
    private Path directory;

    private ClusterFixture cluster;
    private RuthvenClient client;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = ClusterFixture.start(directory);
        client = Bookings.openBook(cluster);
        cluster.runJson("source", "define", "--source=7", "--from-date=2026-03-01", "--in-date-order");
    }

    @AfterEach
    void stopCluster() {
        client.close();
        cluster.close();
    }

    @Test
    void archivesEveryKindOfBookingAndClosesTheEarlierDate() throws IOException {
        applyEveryKindOfBooking();
        applyCommands(client, createFill(2, "today", 4), createFill(3, "night", 6));

        JsonNode manifest = runEod(2, "out").assertExitStatus(0).getJson();

        Path output = directory.resolve("out");
        assertThat(output.resolve("manifest.json")).hasContent(manifest.toString());
        assertThat(manifest.get("files").propertyNames())
                .containsExactly(
                        "positions.cut",
                        "positions.csv",
                        "positions.parquet",
                        "positions.cut.splits.csv",
                        "later-dated-changes.csv",
                        "trade-date-positions.cut",
                        "trade-date-positions.csv",
                        "trade-date-positions.parquet",
                        "trade-date-positions.cut.splits.csv",
                        "fills-2026-03-01.csv.gz");
        manifest.get("files")
                .properties()
                .forEach(file -> assertThat(output.resolve(file.getKey()))
                        .hasDigest("SHA-256", file.getValue().asString()));
        assertThat(manifest.get("open_dates").findValuesAsString("fill_count")).containsExactly("10", "1", "1");
        assertThat(manifest.get("pending_amendments").findValuesAsString("fill_id"))
                .containsExactly("orphan");
        assertThat(readColumns(output.resolve("later-dated-changes.csv"), "fill_id", "quantity_change", "cash_change"))
                .containsExactly("night,6,-60");
        assertThat(readColumns(output.resolve("fills-2026-03-01.csv.gz"), "fill_id"))
                .containsOnly("=a,\"1\"", "fix", "early", "late", "leg-1", "leg-2", "orphan", "open", "move", "split");
        assertThat(client.submit(createFill(1, "new", 1)).join().reason()).isEqualTo(Reason.DATE_CLOSED);
        assertThat(client.submit(createFill(2, "today", 4)).join().status()).isEqualTo(Status.DUPLICATE);
        assertThat(getFill(1, "late").assertExitStatus(1).err()).contains("date_closed");
    }

    @Test
    void repeatsTheSameCutUntilItIsRestated() {
        applyCommands(client, createFill(1, "a", 1), createFill(2, "b", 2));
        JsonNode first = runEod(2, "first").assertExitStatus(0).getJson();
        applyCommands(client, createFill(2, "late", 4));

        JsonNode second = runEod(2, "first").assertExitStatus(0).getJson();
        JsonNode restated =
                runEod(2, "restated", "--restate").assertExitStatus(0).getJson();

        assertThat(second.get("files")).isEqualTo(first.get("files"));
        assertThat(second.get("late_fill_count").asLong()).isEqualTo(1);
        assertThat(restated.get("revision").asInt()).isEqualTo(2);
        assertThat(restated.get("late_fill_count").asLong()).isZero();
        assertThat(directory.resolve("restated/positions.csv")).content().contains(",7,-70");
        cluster.runJson("cut", "get", first.get("position"), "--output", directory.resolve("old.cut"));
        assertThat(directory.resolve("old.cut")).hasSameBinaryContentAs(directory.resolve("first/positions.cut"));
    }

    @Test
    void closesNothingWithoutConfirmationOrWithoutAnArchive() throws IOException {
        applyCommands(client, createFill(1, "a", 1), createFill(2, "b", 1), createFill(3, "c", 1));

        assertThat(runEod(9, "out").assertExitStatus(1).err()).contains("date_has_no_fills", "--confirm");
        assertThat(runEod(3, "out").assertExitStatus(1).err()).contains("closes_several_dates", "2026-03-01");
        assertThat(directory.resolve("out")).isEmptyDirectory();
        assertThat(client.listCuts().join().value()).isEmpty();

        Path unwritableArchive = Files.createDirectory(directory.resolve("out/fills-2026-03-02.csv.gz"));
        assertThat(runEod(3, "out", "--confirm").exitStatus()).isNotZero();
        assertThat(directory.resolve("out/manifest.json")).doesNotExist();
        applyCommands(client, createFill(1, "after-failure", 1));

        Files.delete(unwritableArchive);
        cluster.getCluster().getReplica(cluster.getCluster().waitForLeader()).kill();
        assertThat(runEod(3, "out", "--confirm").assertExitStatus(0).getJson().get("closed_dates"))
                .hasSize(2);
        assertThat(readColumns(directory.resolve("out/fills-2026-03-01.csv.gz"), "fill_id"))
                .containsExactly("a", "after-failure");
    }

    @Test
    void explainsEveryRowFromItsBookings() throws IOException {
        applyEveryKindOfBooking();
        Path file = directory.resolve("fills.csv");

        for (String account : List.of("alpha", "beta")) {
            JsonNode row = cluster.runJson("positions", "--account", account, "--instrument", 1)
                    .get("rows")
                    .get(0);
            cluster.runJson("fills", "export", "--account", account, "--instrument", "AAA", "--output", file);
            assertThat(sumColumn(file, "quantity_change"))
                    .isEqualByComparingTo(row.get("quantity").asString());
            assertThat(sumColumn(file, "cash_change"))
                    .isEqualByComparingTo(row.get("cash").asString());
        }
        assertThat(readColumns(file, "action", "reason")).contains("transfer,'+rebalance", "split,corporate action");

        JsonNode leg = getFill(1, "leg-2").assertExitStatus(0).getJson();
        assertThat(leg.get("changes").get(0).get("cash_change").asString()).isEqualTo("-500");
        cluster.runJson(
                "fills", "export", "--from", leg.get("position"), "--to", leg.get("position"), "--output", file);
        assertThat(readColumns(file, "fill_id")).containsExactly("leg-1", "leg-2");

        cluster.runJson("fills", "export", "--all-commands", "--output", file);
        assertThat(readColumns(file, "action")).contains("put_account").doesNotContain("genesis");
        assertThat(getFill(1, "absent").assertExitStatus(1).err()).contains("not_found");
        cluster.runCommand("fills", "export", "--to", 1_000_000, "--output", directory.resolve("none"))
                .assertExitStatus(1);
        assertThat(directory.resolve("none")).doesNotExist();
    }

    private void applyEveryKindOfBooking() {
        Fill original = createFill(1, "=a,\"1\"", 100);
        applyCommands(
                client,
                new OpeningPosition(FillId.ofBackOffice(getDate(1), "open"), 2, 1, TEN, ONE, "migration"),
                original,
                new Correction(createId(1, "fix"), original.id(), new Execution(2, 1, BigDecimal.valueOf(80), TEN, 0)),
                new Cancel(createId(1, "early"), createId(1, "late")),
                createFill(1, "late", -30),
                new Group(List.of(createFill(1, "leg-1", 5), Fill.of(createId(1, "leg-2"), 1, 2, ONE, TEN))),
                new Cancel(createId(1, "orphan"), createId(1, "absent")),
                new Transfer(FillId.ofBackOffice(getDate(1), "move"), 2, 1, 1, TEN, ONE, "+rebalance"),
                new Split(FillId.ofBackOffice(getDate(1), "split"), 1, 2, 1, "corporate action"));
    }

    private CommandResult runEod(int day, String outputName, String... options) {
        Stream<Object> arguments = Stream.of(
                "eod", "--trade-date", getDate(day), "--output-directory", directory.resolve(outputName), "--json");
        return cluster.runCommand(Stream.concat(arguments, Stream.of(options)).toArray());
    }

    private CommandResult getFill(int day, String text) {
        return cluster.runCommand(
                "fills", "get", "--trade-date", getDate(day), "--source", 7, "--fill-id", text, "--json");
    }

    private static BigDecimal sumColumn(Path file, String column) throws IOException {
        return readColumns(file, column).stream().map(BigDecimal::new).reduce(BigDecimal.ZERO, BigDecimal::add);
    }
}
