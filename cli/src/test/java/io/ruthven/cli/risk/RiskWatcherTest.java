package io.ruthven.cli.risk;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.cli.local.LocalClusterSettings;
import io.ruthven.cli.testing.ClusterFixture;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.changes.LiveBook;
import io.ruthven.csv.ColumnMapping;
import io.ruthven.csv.CsvOptions;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.risk.report.RiskSettings;
import io.ruthven.risk.scenario.MarketDataFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs one watcher across faults of its files and changes of its baseline. */
class RiskWatcherTest {
    @TempDir
    Path directory;

    private ClusterFixture cluster;
    private RuthvenClient client;
    private Path prices;
    private Path output;
    private RiskWatcher watcher;

    @BeforeEach
    void startWatcher() throws IOException {
        cluster = ClusterFixture.start(directory, LocalClusterSettings.DEFAULT.withReplicaCount(1));
        client = RuthvenClient.connect(cluster.getCluster().getConfigFile());
        loadCsv("instruments", "instrument_id,symbol,multiplier\n1,ACME,1\n");
        loadCsv("accounts", "account_id,name\n1,alpha\n2,beta\n");
        loadCsv(
                "fills",
                "trade_date,source,fill_id,account_id,instrument_id,side,quantity,price\n2026-03-02,1,a,1,1,buy,100,100\n");
        loadCsv("marks", "instrument_id,mark\n1,100\n", "--marks-version=close", "--as-of=2026-03-02T21:00:00Z");
        prices = cluster.writeCsv("prices", "date,ACME\n2026-02-26,100\n2026-02-27,99\n2026-03-02,100\n");
        output = directory.resolve("reports");
        watcher = new RiskWatcher(
                client,
                client.getCutClient(),
                new MarketDataFiles(prices, null, null, 2, CsvOptions.DEFAULT),
                RiskSettings.DEFAULT,
                new ReportDirectory(output, 1),
                Duration.ofHours(1));
    }

    @AfterEach
    void stopCluster() {
        client.close();
        cluster.close();
    }

    @Test
    void continuesAfterARunThatItCannotRecord() throws IOException {
        Files.createFile(output);
        assertThat(runReport().error()).contains("cannot record the failure");
        Files.delete(output);
        assertThat(runReport().status()).isEqualTo(RiskRun.Status.OK);
    }

    @Test
    void keepsTheNewestRunAfterTheClockWentBack() throws IOException {
        runReport();
        try (Stream<Path> files = Files.list(output)) {
            for (Path file : files.toList()) {
                Files.setLastModifiedTime(file, FileTime.from(Instant.now().plus(Duration.ofHours(1))));
            }
        }
        RiskRun run = runReport();
        assertThat(output.resolve("latest")).exists();
        assertThat(output.resolve("cut-" + run.report().cutHeader().position() + ".cut"))
                .exists();
        assertThat(output.toFile().list()).hasSize(4);
    }

    @Test
    void neverReportsOnAFileThatIsBeingRewritten() throws IOException {
        AtomicBoolean isAppended = new AtomicBoolean();
        // A writer appends the newest row while the watcher parses the file, whose title row causes a notice.
        CsvOptions options = new CsvOptions(
                CsvOptions.DEFAULT.decimalSeparator(),
                CsvOptions.DEFAULT.dateOrder(),
                ColumnMapping.NONE,
                false,
                notice -> {
                    if (!isAppended.getAndSet(true)) {
                        appendPrice("2026-03-02,50\n");
                    }
                });
        watcher = new RiskWatcher(
                client,
                client.getCutClient(),
                new MarketDataFiles(prices, null, null, 2, options),
                RiskSettings.DEFAULT,
                new ReportDirectory(output, 1),
                Duration.ofHours(1));
        Files.writeString(prices, "Closing prices\ndate,ACME\n2026-02-25,100\n2026-02-26,100\n2026-02-27,100\n");

        assertThat(runReport().error()).contains("still being written");
        assertThat(runReport().report().firm().valueAtRisk()).isEqualTo(5000);
    }

    @Test
    void convertsEarlierOpeningsWhenASplitIsBooked() {
        cluster.runJson("eod", "--trade-date=2026-03-02", "--output-directory", directory.resolve("eod"));
        loadCsv("positions", "account_id,instrument_id,quantity,cash\n2,1,1000,-40000\n", "--trade-date=2026-03-04");
        assertThat(runReport().profitSinceEndOfDay()).isEqualByComparingTo("0");
        loadCsv(
                "splits",
                "trade_date,booking_id,instrument_id,numerator,denominator,reason\n2026-03-03,s,1,2,1,ratio\n");
        assertThat(runReport().profitSinceEndOfDay()).isEqualByComparingTo("0");
    }

    @Test
    void replacesALiveBookThatHasFailed() {
        try (PeriodicCuts cuts = new PeriodicCuts(client, "", true, null)) {
            cuts.takeCut().close();
            LiveBook failedBook = cuts.getBook();
            failedBook.close();
            try (Cut cut = cuts.takeCut()) {
                assertThat(cuts.getBook()).isNotSameAs(failedBook);
                assertThat(cuts.getBook().getPosition()).isGreaterThanOrEqualTo(cut.getPosition());
            }
        }
    }

    private void appendPrice(String row) {
        try {
            Files.writeString(prices, row, StandardOpenOption.APPEND);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private RiskRun runReport() {
        return watcher.runReport(() -> client.getCutClient()
                .createCut(UUID.randomUUID().toString(), "")
                .join());
    }

    private void loadCsv(String kind, String contents, Object... options) {
        cluster.loadCsv(kind, contents, options).assertExitStatus(0);
    }
}
