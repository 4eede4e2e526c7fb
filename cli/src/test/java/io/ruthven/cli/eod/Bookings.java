package io.ruthven.cli.eod;

import static org.assertj.core.api.Assertions.assertThat;

import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.NamedCsvRecord;
import io.ruthven.cli.testing.ClusterFixture;
import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Result;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;

/** A book of two accounts and two instruments, bookings for it, and readers of their exports. */
final class Bookings {
    private Bookings() {}

    static RuthvenClient openBook(ClusterFixture cluster) {
        cluster.loadCsv("accounts", "account_id,name\n1,alpha\n2,beta\n").assertExitStatus(0);
        cluster.loadCsv("instruments", "instrument_id,symbol,multiplier\n1,AAA,1\n2,BBB,50\n")
                .assertExitStatus(0);
        return RuthvenClient.connect(cluster.getCluster().getConfigFile());
    }

    static LocalDate getDate(int day) {
        return LocalDate.of(2026, 3, day);
    }

    static FillId createId(int day, String text) {
        return new FillId(getDate(day), 7, text);
    }

    /** Returns a fill of account 1 in instrument 1 at price 10. */
    static Fill createFill(int day, String text, long quantity) {
        return Fill.of(createId(day, text), 1, 1, BigDecimal.valueOf(quantity), BigDecimal.TEN);
    }

    static void applyCommands(RuthvenClient client, Command... commands) {
        applyCommands(client, Stream.of(commands));
    }

    /**
     * Asserts that this call applies each command, in order. One that the client resends across a leader change is a
     * duplicate of itself, with a new position; a duplicate of any earlier command fails.
     */
    static void applyCommands(RuthvenClient client, Stream<? extends Command> commands) {
        long previousPosition = client.getHighestPosition();
        List<CompletableFuture<Result>> results = commands.map(client::submit).toList();
        for (CompletableFuture<Result> future : results) {
            Result result = future.join();
            assertThat(result).matches(Result::isSuccess);
            assertThat(result.position()).as("the position of %s", result).isGreaterThan(previousPosition);
            previousPosition = result.position();
        }
    }

    /** Returns the given columns of each line, joined with commas. */
    static List<String> readColumns(Path file, String... columns) throws IOException {
        try (InputStream input = Files.newInputStream(file);
                CsvReader<NamedCsvRecord> csv = CsvReader.builder()
                        .ofNamedCsvRecord(file.toString().endsWith(".gz") ? new GZIPInputStream(input) : input)) {
            return csv.stream()
                    .map(line -> Arrays.stream(columns).map(line::getField).collect(Collectors.joining(",")))
                    .toList();
        }
    }
}
