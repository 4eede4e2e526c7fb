package io.ruthven.faults.soak;

import io.ruthven.client.RuthvenClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code benchmarks/soak/load-history}. */
@Command(
        name = "load-history",
        showDefaultValues = true,
        sortOptions = false,
        mixinStandardHelpOptions = true,
        description =
                "Book and close trade dates on a new cluster, and back it up before the last one. Writes no extracts.")
@SuppressWarnings("FieldCanBeFinal") // picocli assigns the options.
public final class ClosedHistory implements Callable<Integer> {
    @Option(names = "--config", description = "The cluster.properties file of an administrator.")
    private Path configFile = Path.of("cluster.properties");

    @Option(names = "--dates", description = "The number of trade dates.")
    private int dateCount = 140;

    @Option(names = "--rows", description = "The number of live rows.")
    private int rowCount = 2_000_000;

    @Option(names = "--fills-per-date", description = "Day-session fills.")
    private int fillsPerDate = 2_000_000;

    @Option(names = "--backup-directory", description = "A new directory, to pass to 'backup --previous'.")
    private Path backupDirectory = Path.of("previous-backup");

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new ClosedHistory()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException {
        try (RuthvenClient client = RuthvenClient.connect(configFile)) {
            TradeDateDriver driver = new TradeDateDriver(client, new SoakBook(rowCount, 1), fillsPerDate, dateCount);
            for (int dateNumber = 1; dateNumber < dateCount; dateNumber++) {
                driver.runTradeDate(false, null);
            }
            MaintenanceProbe.takeBackup(configFile, backupDirectory, null);
            driver.runTradeDate(false, null);
        }
        return 0;
    }
}
