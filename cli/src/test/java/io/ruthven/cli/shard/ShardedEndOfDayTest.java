package io.ruthven.cli.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.cli.local.LocalClusterSettings;
import io.ruthven.cli.testing.ClusterFixture;
import io.ruthven.cli.testing.CommandResult;
import io.ruthven.eod.Extract;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.cut.AccountEntry;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.RowCursor;
import io.ruthven.protocol.number.Int128;
import io.ruthven.protocol.slice.RowDigest;
import io.ruthven.protocol.slice.SlicePiece;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Books the same days on a sharded and an unsharded cluster, and compares their extracts. */
class ShardedEndOfDayTest {
    private static final int SLICE_COUNT = 8;
    private static final String TRADE_DATE = "2026-03-03";
    private static final List<String> STEMS = List.of("positions", "trade-date-positions");
    private static final String BOOKING_COLUMNS = "trade_date,booking_id,instrument_id,reason,";

    @TempDir
    static Path directory;

    private static ClusterFixture sharded;
    private static JsonNode expectedManifest;
    private static JsonNode wholeManifest;

    @BeforeAll
    static void runEndsOfDay() throws IOException {
        LocalClusterSettings oneVoter = LocalClusterSettings.DEFAULT.withReplicaCount(1);
        CompletableFuture<JsonNode> unshardedRun = CompletableFuture.supplyAsync(() -> {
            try (ClusterFixture unsharded = ClusterFixture.start(directory.resolve("unsharded"), oneVoter)) {
                loadDays(unsharded);
                JsonNode manifest = runEndOfDay(unsharded, "expected", "--retire-flat-rows")
                        .assertExitStatus(0)
                        .getJson();
                runEndOfDay(unsharded, "one-slice", "--slices").assertExitStatus(0);
                Files.writeString(directory.resolve("retired.csv"), SampleBook.exportRows(unsharded, directory));
                runEndOfDay(unsharded, "restated", "--slices").assertExitStatus(0);
                runEndOfDay(unsharded, "restated", "--slices", "--restate", "--formats=csv")
                        .assertExitStatus(0);
                return manifest;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        sharded = ClusterFixture.start(
                directory.resolve("sharded"), oneVoter.withShardCount(3).withSliceCount(SLICE_COUNT));
        loadDays(sharded);
        wholeManifest = runEndOfDay(sharded, "whole", "--retire-flat-rows")
                .assertExitStatus(0)
                .getJson();
        expectedManifest = unshardedRun.join();
    }

    @AfterAll
    static void stopCluster() {
        sharded.close();
    }

    @Test
    void extractAndRetirementsEqualThoseOfAnUnshardedCluster() throws IOException {
        for (String field : List.of("row_count", "open_dates", "closed_dates", "retired_instrument_count")) {
            assertThat(wholeManifest.get(field)).isEqualTo(expectedManifest.get(field));
        }
        assertThat(wholeManifest.get("retired_instrument_count").asInt()).isEqualTo(1);
        assertThat(wholeManifest.get("files").propertyNames())
                .contains("fills-2026-03-02.csv.gz")
                .isEqualTo(expectedManifest.get("files").propertyNames());
        for (String stem : STEMS) {
            for (String name : List.of(stem + ".csv", stem + ".parquet")) {
                assertThat(directory.resolve("whole/" + name))
                        .hasSameBinaryContentAs(directory.resolve("expected/" + name));
            }
            assertThat(directory.resolve("one-slice/slices-1/" + stem + "-000.csv"))
                    .hasSameBinaryContentAs(directory.resolve("expected/" + stem + ".csv"));
        }
        assertThat(SampleBook.exportRows(sharded, directory))
                .isEqualTo(Files.readString(directory.resolve("retired.csv")));
    }

    @Test
    void restatementMovesTheEarlierSlicesAside() {
        assertThat(directory.resolve("restated/slices-1")).doesNotExist();
        assertThat(directory.resolve("restated/revision-1/slices-1/positions-000.parquet"))
                .hasSameBinaryContentAs(directory.resolve("one-slice/slices-1/positions-000.parquet"));
        assertThat(directory.resolve("restated/slices-2").toFile().list())
                .containsExactlyInAnyOrder("manifest-000.json", "positions-000.csv", "trade-date-positions-000.csv");
    }

    @Test
    void viewHasTheSummariesOfItsRows() throws IOException {
        try (Cut view = Extract.openTradeDateView(directory.resolve("whole"))) {
            assertThat(view.getRowCount())
                    .isLessThan(wholeManifest.get("row_count").asLong());
            for (SlicePiece piece : view.getRoot().slices()) {
                long rowDigest = 0;
                long membershipDigest = 0;
                for (RowCursor rows = view.openSliceCursor(piece.slice()); rows.advance(); ) {
                    Int128 cash = rows.getCash();
                    rowDigest = RowDigest.addTerms(
                            rowDigest,
                            RowDigest.computeRowTerm(rows.getKey(), rows.getQuantity(), cash.high(), cash.low()));
                    membershipDigest =
                            RowDigest.addTerms(membershipDigest, RowDigest.computeMembershipTerm(rows.getKey()));
                }
                for (AccountEntry account : view.decodeSliceAccounts(piece.slice())) {
                    ByteWriter entry = new ByteWriter();
                    account.encode(entry);
                    membershipDigest = RowDigest.addTerms(
                            membershipDigest, RowDigest.computeAccountTerm(entry.getArray(), 0, entry.getLength()));
                }
                assertThat(piece.summary().rowDigest()).isEqualTo(rowDigest);
                assertThat(piece.summary().membershipDigest()).isEqualTo(membershipDigest);
            }
        }
    }

    @Test
    void processesDivideTheSlicesAndTheLastRunRequiresEach() throws IOException {
        Path output = directory.resolve("divided");
        Stream.of("0-2", "2-4", "7")
                .parallel()
                .forEach(slices ->
                        runEndOfDay(sharded, "divided", "--slices", slices).assertExitStatus(0));
        Files.writeString(output.resolve("slices-1/positions-001.csv"), "damaged");

        assertThat(runEndOfDay(sharded, "divided").assertExitStatus(1).err()).contains("of slices 1-1, 5-6,");
        assertThat(output.resolve("manifest.json")).doesNotExist();
        runEndOfDay(sharded, "divided", "--slices=1-6").assertExitStatus(0);
        JsonNode manifest = runEndOfDay(sharded, "divided").assertExitStatus(0).getJson();

        assertThat(manifest.get("files").propertyNames())
                .filteredOn(name -> name.startsWith("slices-1/"))
                .hasSize(4 * SLICE_COUNT);
        manifest.get("files")
                .properties()
                .forEach(file -> assertThat(output.resolve(file.getKey()))
                        .hasDigest("SHA-256", file.getValue().asString()));
        assertThat(output.resolve("positions.csv")).doesNotExist();
        for (String stem : STEMS) {
            assertThat(output.resolve(stem + ".cut"))
                    .hasSameBinaryContentAs(directory.resolve("whole/" + stem + ".cut"));
            assertThat(readRows(output.resolve("slices-1"), stem + "-*.csv"))
                    .isEqualTo(readRows(directory.resolve("expected"), stem + ".csv"));
        }
        assertThat(runEndOfDay(sharded, "divided", "--slices")
                        .assertExitStatus(0)
                        .getJson())
                .isEqualTo(manifest);
    }

    @Test
    void refusesSlicesThatDoNotExistOrBelongToAnotherCut() throws IOException {
        assertThat(runEndOfDay(sharded, "refused", "--slices=4-8")
                        .assertExitStatus(1)
                        .err())
                .contains("the cluster has slices 0-7");
        Path manifest =
                Files.createDirectories(directory.resolve("refused/slices-1")).resolve("manifest-000.json");
        Files.copy(directory.resolve("one-slice/slices-1/manifest-000.json"), manifest);

        assertThat(runEndOfDay(sharded, "refused", "--slices=4-7")
                        .assertExitStatus(1)
                        .err())
                .contains(manifest + " belongs to the cut");
    }

    @Test
    void splitExportHasTheSelectionOfEachMember() throws IOException {
        Path cutFile = directory.resolve("whole/trade-date-positions.cut");
        Path output = directory.resolve("members");

        JsonNode result = CommandResult.runJson(
                "cut", "export", cutFile, "--format=csv", "--split-by=Member", "--json", "--output", output);

        assertThat(result.get("files").findValuesAsString("value")).containsExactly("", "../B", "A");
        assertThat(output.resolve("member=..%2FB.csv")).exists();
        for (JsonNode file : result.get("files")) {
            Path selected = directory.resolve("selected.csv");
            CommandResult.runJson(
                    "cut",
                    "export",
                    cutFile,
                    "--json",
                    "--format=csv",
                    "--where=member=" + file.get("value").asString(),
                    "--output",
                    selected);
            assertThat(Path.of(file.get("file").asString())).hasSameBinaryContentAs(selected);
        }
        assertThat(CommandResult.runCommand(
                                "cut",
                                "export",
                                cutFile,
                                "--format=csv",
                                "--split-by=member",
                                "--where=member=A",
                                "--output",
                                output)
                        .assertExitStatus(2)
                        .err())
                .contains("has a value without rows");
    }

    @Test
    void reconcilesTheViewWithItsOwnExport() {
        JsonNode result = CommandResult.runJson(
                "reconcile",
                "--json",
                "--eod",
                directory.resolve("whole"),
                "--positions",
                directory.resolve("expected/trade-date-positions.csv"));

        assertThat(result.get("matched_count").asInt()).isGreaterThan(SampleBook.ACCOUNT_COUNT);
    }

    /** The date before the trade date has an expiry and a flat row, and the one after it new rows and a split. */
    private static void loadDays(ClusterFixture fixture) {
        SampleBook.loadReferenceData(fixture);
        fixture.loadCsv("accounts", "account_id,member\n1,A\n2,../B\n3,a\n4,../B\n5,A\n", "--attribute=member")
                .assertExitStatus(0);
        SampleBook.loadFills(fixture, 0);
        fixture.loadCsv("expiries", BOOKING_COLUMNS + "settlement_price\n2026-03-02,expiry,3,test,101\n")
                .assertExitStatus(0);
        String laterFills = IntStream.rangeClosed(1, 500)
                .mapToObj(id ->
                        "2026-03-0%d,1,later-%d,%d,%d,%d,7\n".formatted(3 + id % 2, id, 1 + id / 4, 1 + id / 2 % 2, id))
                .collect(Collectors.joining());
        fixture.loadCsv(
                        "fills",
                        SampleBook.FILL_HEADER + "2026-03-02,1,buy,2999,9,5,1\n2026-03-02,1,sell,2999,9,-5,2\n"
                                + laterFills)
                .assertExitStatus(0);
        fixture.loadCsv("splits", BOOKING_COLUMNS + "numerator,denominator\n2026-03-04,split,2,test,2,1\n")
                .assertExitStatus(0);
    }

    private static CommandResult runEndOfDay(ClusterFixture fixture, String outputName, String... options) {
        return fixture.runCommand(Stream.concat(
                        Stream.of(
                                "eod",
                                "--json",
                                "--finished-sources=1",
                                "--trade-date",
                                TRADE_DATE,
                                "--output-directory",
                                directory.resolve(outputName)),
                        Stream.of(options))
                .toArray());
    }

    /** Returns the sorted lines without the headers. */
    private static List<String> readRows(Path parent, String glob) throws IOException {
        List<String> rows = new ArrayList<>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(parent, glob)) {
            for (Path file : files) {
                Files.readAllLines(file).stream().skip(1).forEach(rows::add);
            }
        }
        return rows.stream().sorted().toList();
    }
}
