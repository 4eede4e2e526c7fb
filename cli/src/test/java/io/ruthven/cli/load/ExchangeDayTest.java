package io.ruthven.cli.load;

import static org.assertj.core.api.Assertions.assertThat;

import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.NamedCsvRecord;
import io.ruthven.cli.testing.ClusterFixture;
import io.ruthven.cli.testing.CommandResult;
import io.ruthven.cli.testing.SharedData;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** One real day of option trades on B3. */
class ExchangeDayTest {
    private static final int FILL_COUNT = 36_602;

    @Test
    void exportsTheExpectedPositionsAfterLoadingTwice(@TempDir Path directory) throws IOException {
        Path data = SharedData.getDirectory("b3-options");
        Path cutFile = directory.resolve("day.cut");
        try (ClusterFixture cluster = ClusterFixture.start(directory)) {
            cluster.loadReferenceData(data);
            Path fills = data.resolve("fills.csv");
            // After an election the client resends, and the fills that had applied are duplicates.
            JsonNode counts = cluster.runJson("load", "fills", fills);
            assertThat(counts.get("applied").asInt()).isPositive();
            assertThat(counts.get("applied").asInt() + counts.get("duplicate").asInt())
                    .isEqualTo(FILL_COUNT);
            assertThat(cluster.runJson("load", "fills", fills, "--connections", 3)
                            .get("duplicate")
                            .asInt())
                    .isEqualTo(FILL_COUNT);
            cluster.runJson("cut", "create", "--output", cutFile);
        }
        Path export = directory.resolve("day.csv");
        CommandResult.runCommand("cut", "export", cutFile, "--format", "csv", "--output", export)
                .assertExitStatus(0);
        assertThat(readPositions(export)).isEqualTo(readPositions(data.resolve("expected-positions.csv")));
    }

    private static List<List<String>> readPositions(Path file) throws IOException {
        try (CsvReader<NamedCsvRecord> reader = CsvReader.builder().ofNamedCsvRecord(file)) {
            return reader.stream()
                    .map(row -> Stream.of("account_id", "instrument_id", "quantity", "cash")
                            .map(row::getField)
                            .toList())
                    .toList();
        }
    }
}
