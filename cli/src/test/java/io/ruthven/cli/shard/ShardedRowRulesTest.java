package io.ruthven.cli.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.cli.local.LocalClusterSettings;
import io.ruthven.cli.testing.ClusterFixture;
import io.ruthven.cli.testing.CommandResult;
import io.ruthven.client.config.ClusterConfig;
import io.ruthven.client.config.ReplicaAddress;
import io.ruthven.protocol.command.WatchRows;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The rules that read rows, on real processes. Instrument 1 has more rows than one report holds, and 3 needs a staged plan. */
@Tag("slow")
class ShardedRowRulesTest {
    private static final String BOOKING_COLUMNS = "trade_date,booking_id,instrument_id,reason,";
    private static final int HOLDER_COUNT = WatchRows.MAX_INSTRUMENT_ROW_COUNT;

    @TempDir
    Path directory;

    @Test
    void openingsActionsAndLargeFillsReadTheShardServers() throws IOException, InterruptedException {
        try (ClusterFixture fixture = ClusterFixture.start(
                directory,
                LocalClusterSettings.DEFAULT
                        .withReplicaCount(1)
                        .withShardCount(3)
                        .withSliceCount(2))) {
            loadCsv(fixture, "instruments", "instrument_id,symbol,multiplier\n1,ES,1\n2,OPTION,1\n3,WIDE,1\n");
            loadCsv(fixture, "marks", "instrument_id,mark\n1,2\n2,2\n3,2\n", "--marks-version", "close");
            int accountCount = WatchRows.MAX_INSTRUMENT_ROW_COUNT + 1;
            loadCsv(
                    fixture,
                    "accounts",
                    "account_id,name,desk\n" + joinLines(accountCount, id -> id + ",a" + id + ",macro"));
            loadCsv(
                    fixture,
                    "fills",
                    SampleBook.FILL_HEADER
                            + joinLines(accountCount, id -> "2026-03-02,1,wide" + id + "," + id + ",3,1,2")
                            + "2026-03-02,1,large,1,2,9000000000000000000,0\n");
            loadCsv(
                    fixture,
                    "positions",
                    "account_id,instrument_id,quantity,cash\n" + joinLines(HOLDER_COUNT, id -> id + ",1,5,0"),
                    "--trade-date=2026-03-02");

            assertRejected(
                    fixture.loadCsv("fills", SampleBook.FILL_HEADER + "2026-03-01,1,early,1,1,1,2\n"),
                    "row_has_balance");
            assertRejected(
                    fixture.loadCsv("fills", SampleBook.FILL_HEADER + "2026-03-02,1,more,1,2,1000000000000000000,0\n"),
                    "overflow");
            loadCsv(fixture, "splits", BOOKING_COLUMNS + "numerator,denominator\n2026-03-03,w,3,test,2,1\n");
            loadCsv(fixture, "splits", BOOKING_COLUMNS + "numerator,denominator\n2026-03-03,s,1,test,3,1\n");
            loadCsv(fixture, "expiries", BOOKING_COLUMNS + "settlement_price\n2026-03-03,e,2,test,0\n");
            loadCsv(fixture, "accounts", "account_id,name\n1,renamed\n");

            assertThat(postFills(fixture, "1", "9000000000000000", "-1").split("\"applied\"", -1))
                    .hasSize(4);

            List<String> rows =
                    SampleBook.exportRows(fixture, directory).lines().toList();
            assertThat(rows).filteredOn(row -> row.contains(",1,ES,USD,15,0,")).hasSize(HOLDER_COUNT);
            assertThat(rows)
                    .filteredOn(row -> row.contains(",3,WIDE,USD,2,-2,"))
                    .hasSize(accountCount - 1);
            assertThat(rows)
                    .filteredOn(row -> row.startsWith("1,2,OPTION,USD,"))
                    .allMatch(row -> row.contains("USD,0,0,"));
            assertThat(rows.get(1)).startsWith("1,1,").contains(",renamed,macro,");
        }
    }

    /** The request has no client ID, and its connection has never been deferred. */
    private static String postFills(ClusterFixture fixture, String... quantities)
            throws IOException, InterruptedException {
        ClusterConfig config = ClusterConfig.load(fixture.getCluster().getConfigFile());
        String body = Stream.of(quantities)
                .map(quantity -> """
                        {"trade_date": "2026-03-02", "source": 1, "fill_id": "http%s", "account_id": 2, "instrument_id": 3,
                         "quantity": "%s", "price": "1"}""".formatted(quantity, quantity))
                .collect(Collectors.joining(",", "{\"fills\": [", "]}"));
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create("http://" + ReplicaAddress.formatAddress(config.getHttpAddress(1)) + "/v1/fills"))
                .header("Authorization", "Bearer " + config.getToken().secret())
                .header("Content-Type", "application/json")
                .version(HttpClient.Version.HTTP_1_1)
                .POST(HttpRequest.BodyPublishers.ofString(body))
                .build();
        return HttpClient.newHttpClient()
                .send(request, HttpResponse.BodyHandlers.ofString())
                .body();
    }

    private static void loadCsv(ClusterFixture fixture, String kind, String text, String... options)
            throws IOException {
        fixture.loadCsv(kind, text, (Object[]) options).assertExitStatus(0);
    }

    private static void assertRejected(CommandResult result, String reason) {
        assertThat(result.assertExitStatus(1).err()).contains(reason);
    }

    private static String joinLines(int count, IntFunction<String> formatter) {
        return IntStream.rangeClosed(1, count).mapToObj(formatter).collect(Collectors.joining("\n", "", "\n"));
    }
}
