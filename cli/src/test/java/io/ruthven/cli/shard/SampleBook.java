package io.ruthven.cli.shard;

import io.ruthven.cli.testing.ClusterFixture;
import io.ruthven.cli.testing.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Reference data and fills that are the same in every cluster. */
final class SampleBook {
    static final String FILL_HEADER = "trade_date,source,fill_id,account_id,instrument_id,quantity,price\n";

    static final int ACCOUNT_COUNT = 3000;
    private static final int INSTRUMENT_COUNT = 20;
    private static final int FILLS_PER_BATCH = 5000;

    private SampleBook() {}

    static void loadReferenceData(ClusterFixture fixture) {
        fixture.loadCsv(
                        "instruments",
                        "instrument_id,symbol,multiplier\n"
                                + formatLines(INSTRUMENT_COUNT, id -> id + ",S" + id + "," + id))
                .assertExitStatus(0);
        fixture.loadCsv(
                        "accounts",
                        "account_id,name,desk\n"
                                + formatLines(ACCOUNT_COUNT, id -> id + ",account-" + id + ",desk-" + id % 3))
                .assertExitStatus(0);
        fixture.loadCsv(
                        "marks",
                        "instrument_id,mark\n" + formatLines(INSTRUMENT_COUNT, id -> id + ",100"),
                        "--marks-version",
                        "close")
                .assertExitStatus(0);
    }

    static void loadFills(ClusterFixture fixture, int batchIndex) {
        Random random = new Random(batchIndex);
        String fills = formatLines(
                FILLS_PER_BATCH,
                index -> "2026-03-02,1,%d-%d,%d,%d,%d,%d.25"
                        .formatted(
                                batchIndex,
                                index,
                                1 + random.nextInt(ACCOUNT_COUNT),
                                1 + random.nextInt(INSTRUMENT_COUNT),
                                2 * random.nextInt(10) - 9,
                                90 + random.nextInt(20)));
        fixture.loadCsv("fills", FILL_HEADER + fills).assertExitStatus(0);
    }

    /** Takes a cut into {@code cutFile} and returns its position. */
    static long createCut(ClusterFixture fixture, Path cutFile) {
        return fixture.runJson("cut", "create", "--output", cutFile)
                .get("position")
                .asLong();
    }

    /** Takes a cut and returns its rows as CSV. */
    static String exportRows(ClusterFixture fixture, Path directory) throws IOException {
        Path outputDirectory = Files.createTempDirectory(directory, "cut");
        Path cutFile = outputDirectory.resolve("book.cut");
        Path csvFile = outputDirectory.resolve("book.csv");
        createCut(fixture, cutFile);
        CommandResult.runCommand("cut", "export", cutFile, "--format", "csv", "--output", csvFile)
                .assertExitStatus(0);
        return Files.readString(csvFile);
    }

    private static String formatLines(int count, IntFunction<String> formatter) {
        return IntStream.rangeClosed(1, count).mapToObj(formatter).collect(Collectors.joining("\n", "", "\n"));
    }
}
