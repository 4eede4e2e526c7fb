package io.ruthven.faults.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.CsvReader;
import io.ruthven.cli.Main;
import io.ruthven.cli.local.LocalCluster;
import io.ruthven.client.HistoryToken;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.changes.ChangeSubscription;
import io.ruthven.faults.check.History;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.RequestFailedException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * Runs {@code ruthven} commands and records their files. Calls block, and return false on failure. Each kind of command may
 * have its own thread.
 */
final class Administrator {
    private final String configOption;
    private final Path directory;
    private final CommandFactory commands;
    private final Recorder recorder;

    private boolean isEndOfDayComplete;
    private int backupCount;
    private long backupPosition;

    Administrator(Path configFile, Path directory, CommandFactory commands, Recorder recorder) {
        configOption = "--config=" + configFile;
        this.directory = directory;
        this.commands = commands;
        this.recorder = recorder;
    }

    /** Restates a complete end of day, and otherwise starts or continues one. */
    boolean runEndOfDay() {
        Path outputDirectory = directory.resolve("eod");
        OptionalLong position = runCommand(
                "eod",
                List.of(
                        "eod",
                        configOption,
                        "--trade-date=" + CommandFactory.TRADE_DATE,
                        "--output-directory=" + outputDirectory,
                        "--keep-expired",
                        // It has sent the previous date, and a fault may delay its first fill of this one.
                        "--finished-sources=1",
                        "--restate=" + isEndOfDayComplete));
        isEndOfDayComplete = position.isPresent();
        if (isEndOfDayComplete) {
            recordExtract("end of day", position.getAsLong(), outputDirectory.resolve("positions.cut"));
            recordArchive(outputDirectory.resolve("fills-" + CommandFactory.PREVIOUS_DATE + ".csv.gz"));
        }
        return isEndOfDayComplete;
    }

    boolean deleteHistory(long position) {
        recorder.deletedPosition.accumulate(position);
        return runCommand(
                        "history_deletion",
                        List.of("history", "delete", configOption, "--release-cuts", "--through-position=" + position))
                .isPresent();
    }

    boolean takePastCut(long position) {
        Path file = directory.resolve("past-" + position + ".cut");
        boolean isCreated = runCommand(
                        "past_cut",
                        List.of("cut", "create", configOption, "--at-position=" + position, "--output=" + file))
                .isPresent();
        if (isCreated) {
            recordExtract("past cut", position, file);
        }
        return isCreated;
    }

    /** Continues a failed backup. Each one builds on the previous, so the last one has files of all. */
    boolean takeBackup() {
        List<String> arguments = new ArrayList<>(
                List.of("backup", configOption, "--output-directory=" + getBackupDirectory(backupCount + 1)));
        if (backupCount > 0) {
            arguments.add("--previous=" + getBackupDirectory(backupCount));
        }
        OptionalLong position = runCommand("backup", arguments);
        if (position.isPresent()) {
            backupPosition = position.getAsLong();
            backupCount++;
        }
        return position.isPresent();
    }

    /** Records a cut and the latest changes of a local replica that starts from the last backup. */
    void restoreLastBackup(HistoryToken oldToken, LongFunction<ChangeSubscription> rangeSelector) {
        Path clusterDirectory = directory.resolve("restored");
        Path file = directory.resolve("restored.cut");
        runCommand(
                        "restore",
                        List.of(
                                "restore",
                                getBackupDirectory(backupCount).toString(),
                                "--replicas=1",
                                "--directory=" + clusterDirectory))
                .orElseThrow();
        try (LocalCluster cluster = LocalCluster.open(clusterDirectory)) {
            cluster.start();
            runCommand(
                            "restored_cut",
                            List.of("cut", "create", "--config=" + cluster.getConfigFile(), "--output=" + file))
                    .orElseThrow();
            recordRestoredChanges(cluster.getConfigFile(), oldToken, rangeSelector.apply(backupPosition));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        recordExtract("restored backup", backupPosition, file);
    }

    private void recordRestoredChanges(Path configFile, HistoryToken oldToken, ChangeSubscription range) {
        try (RuthvenClient client = RuthvenClient.connect(configFile)) {
            if (!ChangeSubscriber.recordRange("restored stream", client, range, recorder)) {
                throw new IllegalStateException("the restored cluster is unavailable for " + range);
            }
            boolean isRefused = client.getHistoryClient()
                    .openChangeStream(
                            ChangeSubscription.after(range.lastPosition()).withHistory(oldToken))
                    .readBatch()
                    .handle((batch, failure) -> failure != null
                            && RequestFailedException.fromCause(failure).getCode() == ErrorCode.HISTORY_CONFLICT)
                    .join();
            if (!isRefused) {
                throw new IllegalStateException("the restored cluster does not refuse history token " + oldToken);
            }
        }
    }

    private Path getBackupDirectory(int number) {
        return directory.resolve("backup-" + number);
    }

    /** Returns the position in the command's result, 0 if it has none, or prints its error. */
    private OptionalLong runCommand(String eventName, List<String> arguments) {
        StringWriter output = new StringWriter();
        StringWriter errors = new StringWriter();
        AtomicReference<@Nullable Exception> failure = new AtomicReference<>();
        int exitStatus = Main.runCommand(
                new PrintWriter(output),
                new PrintWriter(errors),
                failure::set,
                Stream.concat(arguments.stream(), Stream.of("--json")).toArray(String[]::new));
        if (exitStatus != 0) {
            String lastLine = errors.toString().lines().reduce("", (earlier, later) -> later);
            recorder.recordValidRequestFailure(eventName, failure.get(), lastLine);
            System.err.print(eventName + " failed: " + output + errors);
            return OptionalLong.empty();
        }
        recorder.countEvent(eventName);
        return OptionalLong.of(
                JsonMapper.shared().readTree(output.toString()).path("position").asLong(0));
    }

    private void recordExtract(String origin, long position, Path file) {
        try {
            recorder.extracts.add(new History.Extract(origin, position, Files.readAllBytes(file)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void recordArchive(Path file) {
        try (var lines = CsvReader.builder()
                .ofNamedCsvRecord(new InputStreamReader(new GZIPInputStream(Files.newInputStream(file)), UTF_8))) {
            recorder.archives.add(new History.Archive(
                    commands.getPreviousFillIds(),
                    lines.stream().map(line -> line.getField("fill_id")).toList()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
