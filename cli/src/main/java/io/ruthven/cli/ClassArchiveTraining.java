package io.ruthven.cli;

import io.ruthven.client.config.ReplicaAddress;
import io.ruthven.http.ReplicaMetrics;
import io.ruthven.runtime.nio.PortReservation;
import io.ruthven.server.process.ReplicaProcess;
import io.ruthven.server.security.ClusterInitializer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Loads the classes that most commands need, by running some against a replica in this JVM. {@code bin/ruthven} runs it
 * once, with an empty directory as its argument, to list the contents of a class-data sharing archive.
 */
public final class ClassArchiveTraining {
    private static final Map<String, String> SERVER_SETTINGS =
            Map.of("pretouch_mb", "0", "warm_up_rounds", "0", "disk_reserve_mb", "1");

    private static final Map<String, String> FILES = Map.of(
            "instruments.csv", "instrument_id,symbol,multiplier\n1,A,1\n",
            "accounts.csv", "account_id,name,desk\n1,a,d\n",
            "marks.csv", "symbol,mark\nA,2\n",
            "prices.csv", "date,A\n2024-01-30,3\n2024-01-31,2\n",
            "fills.csv",
                    "trade_date,source,fill_id,account_id,instrument_id,quantity,price\n2024-01-31,1,a,1,1,1,1.5\n");

    /** {@code $} stands for the directory. */
    private static final String COMMANDS = """
            bootstrap CLIENT
            status CLIENT
            load instruments $/instruments.csv CLIENT
            load accounts $/accounts.csv CLIENT
            load marks $/marks.csv --marks-version=close CLIENT
            load fills $/fills.csv --json CLIENT
            positions --account=1 CLIENT
            cut create --output=$/book.cut CLIENT
            cut export $/book.cut --format=csv --output=$/book.csv
            cut export $/book.cut --format=parquet --output=$/book.parquet
            risk var --cut=$/book.cut --prices=$/prices.csv --window=1
            risk watch --prices=$/prices.csv --window=1 --output-directory=$/reports --count=1 CLIENT
            --help
            """.replace("CLIENT", "--config=$/cluster.properties --timeout=10s");

    private ClassArchiveTraining() {}

    public static void main(String[] arguments) throws IOException {
        Main.prepareJvm();
        Path directory = Path.of(arguments[0]);
        for (Map.Entry<String, String> file : FILES.entrySet()) {
            Files.writeString(directory.resolve(file.getKey()), file.getValue());
        }
        runCommands(COMMANDS.lines(), directory, false);
        runCommands(COMMANDS.lines().limit(1), directory.resolve("tls"), true);
    }

    private static void runCommands(Stream<String> commands, Path directory, boolean usesTls) throws IOException {
        ReplicaAddress address =
                new ReplicaAddress(1, PortReservation.getProcessWide().reserveAddress(), null);
        Path configFile = ClusterInitializer.createCluster(directory, List.of(address), usesTls, SERVER_SETTINGS);
        ReplicaProcess replica = ReplicaProcess.start(configFile, 1, directory.resolve("data"), new ReplicaMetrics());
        try {
            commands.forEach(command -> runCommand(command, directory));
        } finally {
            replica.shutdown(Duration.ofSeconds(1));
        }
    }

    private static void runCommand(String command, Path directory) {
        String[] arguments = Pattern.compile(" ")
                .splitAsStream(command)
                .map(argument -> argument.replace("$", directory.toString()))
                .toArray(String[]::new);
        StringWriter output = new StringWriter();
        if (Main.runCommand(new PrintWriter(output), new PrintWriter(output), arguments) != 0) {
            throw new IllegalStateException("'" + command + "' failed: " + output);
        }
    }
}
