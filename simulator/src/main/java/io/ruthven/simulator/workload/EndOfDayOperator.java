package io.ruthven.simulator.workload;

import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.NamedCsvRecord;
import io.ruthven.client.ClientSettings;
import io.ruthven.eod.EndOfDayException;
import io.ruthven.eod.EndOfDayJob;
import io.ruthven.eod.EndOfDayRequest;
import io.ruthven.eod.EndOfDayRequest.Option;
import io.ruthven.eod.JobContext;
import io.ruthven.export.ExportFormat;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.simulator.cluster.SimulatedClient;
import io.ruthven.simulator.cluster.SimulatedCluster;
import io.ruthven.simulator.platform.BlockingTask;
import io.ruthven.simulator.trace.Counter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;

/** Runs the production end of day, concurrently and with interruptions, and checks its archives against the model. */
public final class EndOfDayOperator implements AutoCloseable {
    /** Syncs cost nothing here. */
    private static final Path MEMORY_FILE_SYSTEM = Path.of("/dev/shm");

    private static final long MAX_INTERRUPTION_DELAY_NS = 60_000_000;

    private final SimulatedCluster cluster;
    private final SplittableRandom random;
    private final Path root;
    private final List<BlockingTask> tasks = new ArrayList<>();
    private final Set<Path> directories = new TreeSet<>();
    private final NavigableSet<LocalDate> tradeDates = new TreeSet<>();

    public EndOfDayOperator(SimulatedCluster cluster) {
        this.cluster = cluster;
        random = cluster.getRandom();
        try {
            root = Files.isWritable(MEMORY_FILE_SYSTEM)
                    ? Files.createTempDirectory(MEMORY_FILE_SYSTEM, "ruthven-eod-")
                    : Files.createTempDirectory("ruthven-eod-");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Starts one or two runs, each in one of the date's two directories, and interrupts some. */
    public void startRuns(LocalDate tradeDate) {
        for (int count = random.nextInt(1, 3); count > 0; count--) {
            Set<Option> options =
                    random.nextInt(4) == 0 ? Set.of(Option.CONFIRM, Option.RESTATE) : Set.of(Option.CONFIRM);
            BlockingTask task = startRun(
                    tradeDate, options, failure -> cluster.getTrace().countEvent(Counter.END_OF_DAY_FAILED_VISIBLY));
            if (random.nextInt(3) == 0) {
                cluster.getScheduler().scheduleEvent(random.nextLong(MAX_INTERRUPTION_DELAY_NS), () -> {
                    if (!task.hasEnded()) {
                        cluster.getTrace().countEvent(Counter.END_OF_DAY_INTERRUPTED);
                        task.interrupt();
                    }
                });
            }
        }
    }

    public void waitForRuns() {
        cluster.runUntil("end of day to finish", () -> tasks.stream().allMatch(BlockingTask::hasEnded));
    }

    /** Once faults have ended, requires a run to succeed, and then a complete archive of every earlier date. */
    public void auditArchives(LocalDate currentDate) {

        LocalDate nextDate = currentDate.plusDays(1);
        tradeDates.add(currentDate);
        BlockingTask lastRun = startRun(nextDate, Set.of(Option.CONFIRM), failure -> {
            throw new AssertionError("no progress: end of day failed without a fault", failure);
        });
        cluster.runUntil("the last end of day", lastRun::hasEnded);
        for (LocalDate date : tradeDates.headSet(nextDate)) {
            List<FillId> expected = cluster.getModel().getAppliedIds(date);
            if (directories.stream()
                    .noneMatch(directory -> readArchivedIds(directory, date).equals(expected))) {
                throw new AssertionError("no archive of " + date + " holds each of its bookings once");
            }
        }
    }

    @Override
    public void close() {
        tasks.forEach(BlockingTask::interrupt);
        try (Stream<Path> paths = Files.walk(root)) {
            for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                Files.delete(path);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private BlockingTask startRun(
            LocalDate tradeDate, Set<Option> options, Consumer<RuntimeException> onVisibleFailure) {
        int directoryIndex = random.nextInt(2);
        EndOfDayRequest request = new EndOfDayRequest(
                tradeDate,
                root.resolve(tradeDate + "-" + directoryIndex),
                "",
                options,
                Set.of(),
                cluster.isSharded() && directoryIndex == 1 ? EndOfDayRequest.ALL_SLICES : null,
                EnumSet.allOf(ExportFormat.class));
        directories.add(request.outputDirectory());
        tradeDates.add(tradeDate);
        SimulatedClient client = cluster.startClient(ClientSettings.DEFAULT);
        BlockingTask task = new BlockingTask(cluster.getScheduler(), 200_000L << random.nextInt(7));
        tasks.add(task);
        JobContext context = client.createJobContext(task);
        var unused =
                task.start(() -> runJob(context, request, onVisibleFailure)).thenRun(client.getProcess()::close);
        return task;
    }

    private void runJob(JobContext context, EndOfDayRequest request, Consumer<RuntimeException> onVisibleFailure) {
        try {
            for (LocalDate date : new EndOfDayJob(context, request).run().getClosedDates()) {
                List<FillId> actual = readArchivedIds(request.outputDirectory(), date);
                List<FillId> expected = cluster.getModel().getAppliedIds(date);
                if (!actual.equals(expected)) {
                    throw new AssertionError("the archive of " + date + " holds " + actual + ", expected " + expected);
                }
                cluster.getTrace().countEvent(Counter.ARCHIVE_VERIFIED);
            }
        } catch (EndOfDayException | RequestFailedException e) {
            onVisibleFailure.accept(e);
        } catch (CompletionException e) {
            if (!(e.getCause() instanceof RequestFailedException)) {
                throw e;
            }
            onVisibleFailure.accept(e);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static List<FillId> readArchivedIds(Path directory, LocalDate date) {
        Path file = directory.resolve("fills-" + date + ".csv.gz");
        if (!Files.exists(file)) {
            return List.of();
        }
        try (CsvReader<NamedCsvRecord> csv =
                CsvReader.builder().ofNamedCsvRecord(new GZIPInputStream(Files.newInputStream(file)))) {
            return csv.stream()
                    .filter(line -> line.getField("continuation").equals("false"))
                    .map(line -> new FillId(
                            LocalDate.parse(line.getField("trade_date")),
                            Integer.parseInt(line.getField("source")),
                            line.getField("fill_id")))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
