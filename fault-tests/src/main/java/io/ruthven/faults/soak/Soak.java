package io.ruthven.faults.soak;

import io.ruthven.cli.bench.TemporaryDirectory;
import io.ruthven.cli.framework.JsonObject;
import io.ruthven.cli.framework.TextPrinter;
import io.ruthven.cli.local.LocalCluster;
import io.ruthven.cli.local.LocalClusterSettings;
import io.ruthven.client.RuthvenClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code benchmarks/soak/run}. */
@Command(
        name = "soak",
        showDefaultValues = true,
        sortOptions = false,
        mixinStandardHelpOptions = true,
        description =
                "Run accelerated trade dates on three replica processes with default retention. Exits 1 on a wrong result.")
@SuppressWarnings("FieldCanBeFinal") // picocli assigns the options.
public final class Soak implements Callable<Integer> {
    /** The first date on which an earlier one has been closed and its options retired. */
    private static final int FIRST_SAMPLED_DATE = 2;

    @Option(names = "--dates", description = "The number of trade dates.")
    private int dateCount = 1800;

    @Option(names = "--rows", description = "The number of live rows. One option per 5,000 rows expires each day.")
    private int rowCount = 20_000;

    @Option(
            names = "--fills-per-date",
            description = "Day-session fills; the night session and late fills add 5%% each.")
    private int fillsPerDate = 4000;

    @Option(
            names = "--sample-interval",
            description = "Dates between two samples, each with a backup, a restart and a replaced disk.")
    private int sampleInterval = 200;

    @Option(
            names = "--retained-dates",
            description =
                    "At this interval, delete older history and unsampled cuts, to fit a small disk. 0 keeps everything.")
    private int retainedDateCount;

    @Option(
            names = "--extract-only-samples",
            description = "On other dates, log the commands of an end of day but write no extract or archive.")
    private boolean extractsOnlySamples;

    @Option(names = "--heap", description = "The fixed heap of each replica.")
    private String heapSize = "512m";

    @Option(names = "--seed", description = "Selects the fills.")
    private long seed = 1;

    @Option(names = "--directory", description = "The parent of the temporary cluster directory.")
    private Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new Soak()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException {
        PrintWriter out = new PrintWriter(System.out, false, StandardCharsets.UTF_8);
        TextPrinter.printObject(out, runSoak());
        out.flush();
        return 0;
    }

    /** Returns the figures, or throws {@link AssertionError} at the first wrong result. */
    JsonObject runSoak() throws IOException {
        LocalClusterSettings settings =
                LocalClusterSettings.DEFAULT.withJvmOptions("-Xms" + heapSize, "-Xmx" + heapSize);
        try (TemporaryDirectory directory = new TemporaryDirectory(parentDirectory, "ruthven-soak-");
                LocalCluster cluster = LocalCluster.create(directory.getPath().resolve("cluster"), settings)) {
            directory.addStopAction(cluster::kill);
            cluster.start();
            try (RuthvenClient client = RuthvenClient.connect(cluster.getConfigFile())) {
                return runDates(cluster, client, directory.getPath());
            }
        }
    }

    private JsonObject runDates(LocalCluster cluster, RuthvenClient client, Path directory) throws IOException {

        TradeDateDriver driver = new TradeDateDriver(client, new SoakBook(rowCount, seed), fillsPerDate, dateCount);
        MaintenanceProbe probe = new MaintenanceProbe(cluster, client, directory);
        List<JsonObject> samples = new ArrayList<>();
        long startNs = System.nanoTime();
        for (int dateNumber = 1; dateNumber <= dateCount; dateNumber++) {
            boolean isSampled =
                    dateNumber == FIRST_SAMPLED_DATE || dateNumber == dateCount || dateNumber % sampleInterval == 0;
            if (isSampled) {
                // The sample's backup then copies one date, as a daily one does.
                probe.measureBackupMs();
            }
            long dateStartNs = System.nanoTime();
            driver.runTradeDate(isSampled, isSampled || !extractsOnlySamples ? directory.resolve("extract") : null);
            if (isSampled) {
                double dateMs = MaintenanceProbe.getElapsedMs(dateStartNs);
                JsonObject sample = probe.takeSample(dateNumber).put("date_ms", dateMs);
                sample.writeJson(System.err);
                samples.add(sample);
            }
            if (retainedDateCount > 0 && dateNumber > retainedDateCount && dateNumber % retainedDateCount == 0) {
                driver.deleteOldDates(retainedDateCount);
            }
        }
        return new JsonObject()
                .put("samples", samples)
                .put("damage", new DamageProbe(cluster, driver).measureRepair())
                .put("cuts_fetched_again", driver.verifySampledCuts())
                .put("bookings_archived_once", driver.getArchivedCount())
                .put("seconds", TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNs));
    }
}
