package io.ruthven.faults.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.CsvReader;
import io.ruthven.cli.Main;
import io.ruthven.cli.local.LocalCluster;
import io.ruthven.client.HistoryToken;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.changes.ChangeSubscription;
import io.ruthven.faults.check.History;
import io.ruthven.protocol.cut.CutRoot;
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
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Runs {@code ruthven} commands and records their files. Calls block, and return false on failure. Each kind of command may
 * have its own thread.
 */
final class Administrator {
    private final String configOption;
    private final Path directory;
    private final CommandFactory commands;
    private final LateSource lateSource;
    private final Recorder recorder;

    private final int endOfDayFormat;
    private boolean isBacklogChecked;
    private boolean isEndOfDayComplete;
    private int backupCount;
    private long backupPosition;

    Administrator(
            Path configFile,
            Path directory,
            CommandFactory commands,
            LateSource lateSource,
            Recorder recorder,
            int endOfDayFormat) {
        this.endOfDayFormat = endOfDayFormat;
        configOption = "--config=" + configFile;
        this.directory = directory;
        this.commands = commands;
        this.lateSource = lateSource;
        this.recorder = recorder;
    }

    /**
     * Runs an end of day that must close the previous date, because every source has passed it. Before the first one, another
     * must leave that date open for {@link LateSource}.
     */
    boolean runEndOfDay() {
        if (recorder.startedSources.size() < commands.script().gatewayCount()) {
            return false;
        }
        isBacklogChecked = isBacklogChecked || (defineSources() && runEndOfDayDuringBacklog());
        if (!isBacklogChecked || !lateSource.sendRemainder() || !writeExtract(List.of())) {
            return false;
        }
        recordArchive(getExtractDirectory().resolve("fills-" + CommandFactory.PREVIOUS_DATE + ".csv.gz"));
        return true;
    }

    private boolean defineSources() {
        String sources = IntStream.rangeClosed(1, commands.getLateSourceId())
                .mapToObj(Integer::toString)
                .collect(Collectors.joining(","));
        return runJsonCommand(
                        "source define",
                        List.of(
                                "source",
                                "define",
                                configOption,
                                "--source=" + sources,
                                "--from-date=" + CommandFactory.PREVIOUS_DATE,
                                "--in-date-order"))
                .isPresent();
    }

    /** The source is sending when {@code eod} starts, and then stops with half of its backlog unsent. */
    private boolean runEndOfDayDuringBacklog() {
        CompletableFuture<Boolean> isSent =
                CompletableFuture.supplyAsync(lateSource::sendFirstHalf, task -> new Thread(task).start());
        boolean isWritten = writeExtract(List.of(commands.getLateSourceId()));
        return isSent.join() && isWritten;
    }

    /** Restates a complete end of day, and otherwise starts or continues one. */
    private boolean writeExtract(List<Integer> expectedUnfinishedSources) {
        Optional<JsonNode> result = runJsonCommand(
                "eod",
                List.of(
                        "eod",
                        configOption,
                        "--trade-date=" + CommandFactory.TRADE_DATE,
                        "--output-directory=" + getExtractDirectory(),
                        "--keep-expired",
                        "--restate=" + isEndOfDayComplete));
        isEndOfDayComplete = result.isPresent();
        result.ifPresent(manifest -> {
            recordExtract(
                    History.Extract.END_OF_DAY,
                    manifest.required("position").asLong(),
                    endOfDayFormat,
                    getExtractDirectory().resolve("positions.cut"));
            List<Integer> unfinishedSources = manifest.path("unfinished_sources")
                    .valueStream()
                    .map(entry -> entry.required("source").asInt())
                    .toList();
            if (!unfinishedSources.equals(expectedUnfinishedSources)) {
                recorder.recordUnexpectedFailure(
                        "eod has unfinished_sources " + unfinishedSources + ", expected " + expectedUnfinishedSources);
            }
        });
        return isEndOfDayComplete;
    }

    private Path getExtractDirectory() {
        return directory.resolve("eod");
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
            recordExtract(History.Extract.PAST_CUT, position, CutRoot.FORMAT_VERSION, file);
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
        recordExtract("restored backup", backupPosition, CutRoot.FORMAT_VERSION, file);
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
        return runJsonCommand(eventName, arguments).stream()
                .mapToLong(result -> result.path("position").asLong(0))
                .findFirst();
    }

    private Optional<JsonNode> runJsonCommand(String eventName, List<String> arguments) {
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
            return Optional.empty();
        }
        recorder.countEvent(eventName);
        return Optional.of(JsonMapper.shared().readTree(output.toString()));
    }

    private void recordExtract(String origin, long position, int formatVersion, Path file) {
        try {
            recorder.extracts.add(new History.Extract(origin, position, formatVersion, Files.readAllBytes(file)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void recordArchive(Path file) {
        try (var lines = CsvReader.builder()
                .ofNamedCsvRecord(new InputStreamReader(new GZIPInputStream(Files.newInputStream(file)), UTF_8))) {
            recorder.archives.add(new History.Archive(
                    commands.listArchivedFillIds(),
                    lines.stream().map(line -> line.getField("fill_id")).toList()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
