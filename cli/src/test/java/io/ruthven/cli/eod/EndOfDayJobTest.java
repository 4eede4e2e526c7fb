package io.ruthven.cli.eod;

import static io.ruthven.cli.eod.Bookings.applyCommands;
import static io.ruthven.cli.eod.Bookings.createFill;
import static io.ruthven.cli.eod.Bookings.createId;
import static io.ruthven.cli.eod.Bookings.getDate;
import static io.ruthven.cli.eod.Bookings.readColumns;
import static java.math.BigDecimal.ONE;
import static java.math.BigDecimal.TEN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.cli.framework.Polling;
import io.ruthven.cli.local.LocalClusterSettings;
import io.ruthven.cli.testing.ClusterFixture;
import io.ruthven.cli.testing.CommandResult;
import io.ruthven.client.Awaiter;
import io.ruthven.client.RuthvenClient;
import io.ruthven.eod.EndOfDayJob;
import io.ruthven.eod.EndOfDayRequest;
import io.ruthven.eod.EndOfDayRequest.Option;
import io.ruthven.eod.Extract;
import io.ruthven.eod.JobContext;
import io.ruthven.eod.Manifest;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Adjustment;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.Expiry;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Reversal;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.RequestFailedException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the end-of-day library against one replica process, and acts between its steps. */
class EndOfDayJobTest {
    /** Late fills would otherwise keep their date open, which {@link UnfinishedSourceTest} covers. */
    private static final Set<Integer> FINISHED_SOURCES = Set.of(7);

    @TempDir
    private Path directory;

    private ClusterFixture cluster;
    private RuthvenClient client;

    @AfterEach
    void stopCluster() {
        client.close();
        cluster.close();
    }

    @Test
    void refusesNoFillOfAnActiveSourceWithoutConfirmation() throws IOException {
        startCluster(2);
        applyCommands(client, createFill(1, "a", 1), createFill(2, "b", 2));
        List<Reason> reasons = new ArrayList<>();

        runJob(2, "out", () -> {
            if (reasons.size() < 2) {
                reasons.add(client.submit(createFill(1, "late-" + reasons.size(), 4))
                        .join()
                        .reason());
            }
        });

        assertThat(reasons).containsExactly(Reason.NONE, Reason.NONE);
        assertThat(readArchive("out", 1)).containsExactly("a", "late-0", "late-1");
        assertThat(directory.resolve("out/manifest.json")).content().contains("\"late_fill_count\":2,");
        applyCommands(client, createFill(2, "late", 1));
        assertThat(runJob(2, "out").toMap().get("late_fill_count")).hasToString("3");
        assertThat(runJob(2, "out", Option.RESTATE).toMap().get("late_fill_count"))
                .hasToString("0");
    }

    @Test
    void writesTheExtractButClosesNothingWhileEarlierDatesAreActive() throws IOException {
        startCluster(2);
        applyCommands(client, createFill(1, "a", 1), createFill(2, "b", 1));
        AtomicInteger remainingCount = new AtomicInteger(25);
        List<String> warnings = new ArrayList<>();
        JobContext defaults = JobContext.of(client, unit -> count -> {}, warnings::add);
        JobContext context = new JobContext(
                client,
                defaults.cutReader(),
                defaults.workers(),
                defaults.awaiter(),
                defaults.progressFactory(),
                defaults.onWarning(),
                duration -> {
                    if (remainingCount.get() > 0) {
                        applyCommands(client, createFill(1, "late-" + remainingCount.getAndDecrement(), 1));
                    }
                });
        EndOfDayJob job = new EndOfDayJob(
                context, new EndOfDayRequest(getDate(2), directory.resolve("out"), "", Set.of(), FINISHED_SOURCES));

        assertThat(job.run().getClosedDates()).isEmpty();
        assertThat(warnings).singleElement().asString().contains("source 7 for 2026-03-01", "--confirm");
        assertThat(readColumns(directory.resolve("out/positions.csv"), "quantity"))
                .containsExactly("22");
        new EndOfDayJob(
                        context,
                        new EndOfDayRequest(
                                getDate(2), directory.resolve("out"), "", Set.of(Option.RESTATE), FINISHED_SOURCES))
                .run();

        assertThat(readArchive("out", 1)).hasSize(26);
        assertThat(readColumns(directory.resolve("out/positions.csv"), "quantity"))
                .containsExactly("27");
    }

    @Test
    void freezesADateWhoseFillsKeepArriving() throws IOException {
        startCluster(2);
        applyCommands(client, createFill(1, "a", 1), createFill(2, "b", 2));
        List<Reason> reasons = new ArrayList<>();

        runJob(
                2,
                "out",
                () -> reasons.add(client.submit(createFill(1, "late-" + reasons.size(), 4))
                        .join()
                        .reason()),
                Option.CONFIRM);

        assertThat(reasons).containsExactly(Reason.NONE, Reason.DATE_CLOSED);
        assertThat(readArchive("out", 1)).containsExactly("a", "late-0");
    }

    @Test
    void version1ExtendsTheArchiveOrLeavesTheDateOpen() throws IOException {
        startCluster(1);
        applyCommands(client, createFill(1, "a", 1), createFill(2, "b", 2));
        AtomicInteger lateCount = new AtomicInteger();

        assertThatThrownBy(() -> runJob(
                        2, "out", () -> applyCommands(client, createFill(1, "late-" + lateCount.incrementAndGet(), 4))))
                .hasMessageContaining("archive_incomplete");
        runJob(2, "out", () -> client.submit(createFill(1, "last", 4)).join());

        assertThat(readArchive("out", 1))
                .startsWith("a", "late-1")
                .endsWith("last")
                .hasSize(lateCount.get() + 2);
    }

    @Test
    void version1ArchivesADateWhoseRangeHasADeletedSegment() throws IOException {
        startCluster(1);
        applyCommands(
                client,
                createFill(1, "a", 1),
                createFill(2, "b", 1),
                createFill(3, "night", 1),
                new Checkpoint(),
                createFill(1, "late", 1));
        runJob(2, "second");
        assertThat(Polling.waitUntil(
                        Duration.ofMinutes(1),
                        () -> client.submit(new Checkpoint()).join().isSuccess()
                                && cluster.runCommand("fills", "export", "--output", directory.resolve("all.csv"))
                                        .err()
                                        .contains("was deleted")))
                .isTrue();
        applyCommands(client, createFill(3, "day", 1), createFill(4, "c", 1));

        runJob(4, "fourth", Option.CONFIRM);

        assertThat(readArchive("fourth", 3)).containsExactly("night", "day");
    }

    @Test
    void concurrentAndInterruptedRunsLeaveOnlyCompleteArchives() throws IOException {
        startCluster(2);
        applyCommands(client, createFill(1, "a", 1), createFill(2, "b", 2), createFill(3, "c", 3));
        runJob(2, "first", () -> {
            if (client.submit(createFill(1, "late", 4)).join().isSuccess()) {
                assertThat(runCommand(2, "first").assertExitStatus(1).err()).contains("another eod is running");
                runCommand(2, "second").assertExitStatus(0);
            }
        });
        assertThat(readArchive("first", 1)).containsExactly("a", "late").isEqualTo(readArchive("second", 1));

        // Stops after the freeze. The next day's run archives the frozen date.
        assertThatThrownBy(() ->
                        runJob(3, "stopped", () -> applyCommands(client, createFill(2, "late", 1)), Option.CONFIRM))
                .isInstanceOf(AssertionError.class);
        applyCommands(client, createFill(4, "d", 4));
        assertThat(runJob(4, "next").getClosedDates()).containsExactly(getDate(2), getDate(3));
        assertThat(readArchive("stopped", 2)).containsExactly("b");
        runJob(3, "stopped");
        assertThat(readArchive("stopped", 2)).containsExactly("b", "late").isEqualTo(readArchive("next", 2));
    }

    @Test
    void refusesFutureDatesAndReplacesNoForeignFile() throws IOException {
        startCluster(2);
        LocalDate mistypedDate = LocalDate.now(ZoneOffset.UTC).plusYears(45);
        applyCommands(
                client,
                createFill(1, "a", 1),
                createFill(2, "b", 2),
                createFill(3, "c", 3),
                Fill.of(new FillId(mistypedDate, 7, "typo"), 1, 1, ONE, ONE));
        for (LocalDate date :
                List.of(mistypedDate, LocalDate.now(ZoneOffset.UTC).plusDays(2))) {
            assertThat(cluster.runCommand(
                                    "eod",
                                    "--trade-date",
                                    date,
                                    "--output-directory",
                                    directory.resolve("out"),
                                    "--confirm")
                            .assertExitStatus(1)
                            .err())
                    .contains("date_in_future");
        }
        runJob(2, "out");
        assertThatThrownBy(() -> runJob(3, "out")).hasMessageContaining("the extract of 2026-03-02");

        Path other = Files.createDirectory(directory.resolve("other"));
        Path foreignExport = Files.writeString(other.resolve("positions.csv"), "foreign");
        assertThatThrownBy(() -> runJob(3, "other")).hasMessageContaining("positions.csv that no manifest describes");
        Files.delete(foreignExport);
        Files.copy(directory.resolve("out/fills-2026-03-01.csv.gz"), other.resolve("fills-2026-03-02.csv.gz"));
        assertThatThrownBy(() -> runJob(3, "other")).hasMessageContaining("has lines that the cluster's history lacks");
        assertThat(readArchive("other", 2)).containsExactly("a");
        applyCommands(client, createFill(2, "still-open", 1));
    }

    @Test
    void restatementAddsLateBookingsAndKeepsMarksUnitsAndRevisions() throws IOException {
        startCluster(2);
        applyCommands(client, createFill(1, "a", 100), Fill.of(createId(2, "night"), 2, 1, TEN, TEN));
        cluster.loadCsv("marks", "instrument_id,mark\n1,12\n", "--marks-version", "close")
                .assertExitStatus(0);
        runJob(1, "out");
        applyCommands(
                client,
                new Split(FillId.ofBackOffice(getDate(2), "split"), 1, 4, 1, "ratio"),
                createFill(2, "b", 8),
                createFill(1, "late", 1));
        cluster.loadCsv("marks", "instrument_id,mark\n1,5\n", "--marks-version", "next-day", "--as-of=now")
                .assertExitStatus(0);

        runJob(1, "out", Option.RESTATE);

        assertThat(cluster.runCommand(
                                "load", "positions", directory.resolve("out/positions.cut"), "--trade-date", getDate(2))
                        .assertExitStatus(2)
                        .err())
                .contains("includes bookings of trade date 2026-03-02");
        String[] columns = {"account_id", "quantity", "cash", "mark", "profit"};
        assertThat(readColumns(directory.resolve("out/trade-date-positions.csv"), columns))
                .containsExactly("1,101,-1010,12,202");
        assertThat(readColumns(directory.resolve("out/revision-1/trade-date-positions.csv"), columns))
                .containsExactly("1,100,-1000,12,200");
        assertThat(Extract.readTradeDateView(directory.resolve("out/revision-1"))
                        .getRowCount())
                .isEqualTo(1);

        applyCommands(
                client,
                new Reversal(
                        FillId.ofBackOffice(getDate(2), "undo"), FillId.ofBackOffice(getDate(2), "split"), "mistake"));
        runJob(1, "out", Option.RESTATE);
        assertThat(readColumns(directory.resolve("out/trade-date-positions.csv"), columns))
                .containsExactly("1,101,-1010,12,202");
    }

    @Test
    void largeExpiryIsReadAcrossPagesAndThenRetired() throws IOException {
        startCluster(2);
        int holderCount = 70_000;
        applyCommands(
                client,
                IntStream.rangeClosed(3, holderCount)
                        .mapToObj(id -> new PutAccount(new Account(id, "account-" + id, ""))));
        applyCommands(
                client,
                IntStream.rangeClosed(1, holderCount)
                        .mapToObj(id -> Fill.of(createId(1, "fill-" + id), id, 2, ONE, TEN)));
        applyCommands(
                client,
                new Expiry(FillId.ofBackOffice(getDate(2), "expiry"), 2, ONE, "expiry"),
                createFill(3, "c", 1),
                createFill(4, "d", 1));
        assertThat(cluster.runJson("fills", "get", "--trade-date", getDate(2), "--source", 0, "--fill-id", "expiry")
                        .get("changes")
                        .findValuesAsString("account_id"))
                .isEqualTo(IntStream.rangeClosed(1, holderCount)
                        .mapToObj(Integer::toString)
                        .toList());

        runJob(2, "second");
        runJob(3, "third", Option.KEEP_EXPIRED);
        assertThat(client.listInstruments().join().value())
                .extracting(Instrument::symbol)
                .contains("BBB");
        runJob(3, "third");
        assertThat(client.listInstruments().join().value())
                .extracting(Instrument::symbol)
                .doesNotContain("BBB");
        runJob(4, "fourth");
        assertThat(readArchive("fourth", 3)).contains("c", "retire:2");

        Path file = directory.resolve("closed.csv");
        cluster.runJson("fills", "export", "--from-date", getDate(2), "--to-date", getDate(2), "--output", file);
        assertThat(readColumns(file, "fill_id")).isEqualTo(Collections.nCopies(holderCount, "expiry"));
    }

    @Test
    void splitFromBeforeTheUpgradeLeavesNoMarkByTradeDate() throws IOException {
        startCluster(1);
        cluster.loadCsv("marks", "instrument_id,mark\n1,100\n", "--marks-version", "before-split")
                .assertExitStatus(0);
        applyCommands(
                client, createFill(1, "a", 1), new Split(FillId.ofBackOffice(getDate(2), "split"), 1, 4, 1, "ratio"));
        runJob(1, "before");

        cluster.getCluster().kill();
        Path configFile = cluster.getCluster().getConfigFile();
        Files.writeString(
                configFile,
                Files.readString(configFile).replace("max_state_machine_version=1", "max_state_machine_version=2"));
        cluster.getCluster().getReplica(1).start();
        assertThat(Polling.waitUntil(
                        Duration.ofMinutes(1),
                        () -> client.getStatus()
                                        .join()
                                        .findStateMachineVersion()
                                        .orElse(1)
                                == 2))
                .isTrue();
        runJob(1, "after");

        assertThat(readColumns(directory.resolve("after/trade-date-positions.csv"), "mark"))
                .containsExactly("");
    }

    @Test
    void keepsTheExtractAndArchiveOfAnotherCluster() throws IOException {
        startCluster(2);
        applyCommands(client, createFill(1, "first", 1), createFill(1, "lost", 1), createFill(2, "b", 1));
        String subdirectory = "out/cluster-" + runJob(2, "out").toMap().get("cluster_id");
        stopCluster();
        startCluster(2);
        applyCommands(client, createFill(1, "second", 1), createFill(2, "b", 1));
        assertThatThrownBy(() -> runJob(2, "out")).hasMessageContaining("--restate");
        assertThatThrownBy(() -> runJob(2, "out", Option.RESTATE))
                .hasMessageContaining("2 bookings of 2026-03-01, but this cluster has 1");
        applyCommands(client, createFill(1, "lost", 1));
        runJob(2, "out");

        assertThat(readArchive("out", 1)).containsExactly("second", "lost");
        assertThat(readArchive(subdirectory, 1)).containsExactly("first", "lost");
        assertThat(directory.resolve(subdirectory + "/manifest.json")).exists();
    }

    @Test
    void comparesAnotherClustersArchiveWithItsLateFills() throws IOException {
        startCluster(3);
        applyCommands(client, createFill(1, "a", 1), createFill(2, "b", 1));
        AtomicBoolean isSent = new AtomicBoolean();
        runJob(2, "out", () -> {
            if (!isSent.getAndSet(true)) {
                applyCommands(client, createFill(1, "late", 1));
            }
        });
        stopCluster();
        startCluster(3);
        applyCommands(client, createFill(1, "a", 1), createFill(2, "b", 1));

        assertThatThrownBy(() -> runJob(2, "out", Option.RESTATE))
                .hasMessageContaining("2 bookings of 2026-03-01, but this cluster has 1");
    }

    @Test
    void repeatsAnInterruptedRunWithoutDownloadingItsCut() throws IOException {
        startCluster(3);
        applyCommands(client, createFill(1, "a", 1), createFill(2, "b", 1));
        assertThatThrownBy(() -> runJob(2, "out", () -> {
                    throw new IllegalStateException("interrupted");
                }))
                .hasMessage("interrupted");
        JobContext context = createContext(position -> CompletableFuture.failedFuture(
                new RequestFailedException(ErrorCode.MEMORY_FULL, "no heap for a rebuild")));

        assertThatThrownBy(() -> runJob(context, 2, "empty")).hasMessageContaining("--restate");
        assertThat(runJob(context, 2, "out").getClosedDates()).containsExactly(getDate(1));
    }

    @Test
    void retiresInstrumentsOnAFullDisk() throws IOException {
        startCluster(3);
        applyCommands(
                client,
                createFill(1, "a", 1),
                new Expiry(FillId.ofBackOffice(getDate(1), "expiry"), 1, ONE, "expiry"),
                Fill.of(createId(2, "b"), 1, 2, ONE, TEN));
        cluster.getCluster().kill();
        Files.writeString(
                cluster.getCluster().getConfigFile(),
                "\nserver.disk_reserve_mb=100000000\n",
                StandardOpenOption.APPEND);
        cluster.getCluster().getReplica(1).start();
        cluster.getCluster().waitForLeader();
        assertThat(Polling.waitUntil(
                        Duration.ofMinutes(1),
                        () -> cluster.runCommand("status", "--json").out().contains("disk_full")))
                .isTrue();

        assertThat(runJob(2, "out").toMap().get("retired_instrument_count")).isEqualTo(1);
    }

    @Test
    void readsNoHistoryOfTheDatesOfReversedAdjustments() throws IOException {
        startCluster(3);
        int reversalCount = 200;
        for (int index = 0; index < reversalCount; index++) {
            FillId id = FillId.ofBackOffice(getDate(1), "fee-" + index);
            applyCommands(
                    client,
                    new Adjustment(id, 1, 1, ONE, ONE, "fee"),
                    new Reversal(FillId.ofBackOffice(getDate(2), id.text()), id, "error"));
        }
        AtomicInteger pageCount = new AtomicInteger();
        JobContext context = new JobContext(
                client,
                client.getCutClient()::getCut,
                task -> {
                    pageCount.incrementAndGet();
                    task.run();
                },
                Awaiter.BLOCKING,
                unit -> count -> {},
                warning -> {});
        runJob(context, 1, "out");
        assertThat(pageCount).hasValueLessThan(reversalCount / 4);
    }

    @Test
    void oldCutKeepsASplitThatWasReversedLater() throws IOException {
        startCluster(2);
        Split split = new Split(FillId.ofBackOffice(getDate(2), "split"), 1, 4, 1, "ratio");
        applyCommands(client, createFill(1, "a", 1), split);
        long position = cluster.runJson("cut", "create", "--output", directory.resolve("first.cut"))
                .get("position")
                .asLong();
        applyCommands(client, new Reversal(FillId.ofBackOffice(getDate(2), "reversal"), split.id(), "error"));
        cluster.runJson("cut", "get", position, "--output", directory.resolve("old.cut"));
        cluster.runJson("cut", "create", "--output", directory.resolve("new.cut"));

        assertThat(directory.resolve("old.cut.splits.csv"))
                .content()
                .contains(getDate(2).toString());
        assertThat(directory.resolve("new.cut.splits.csv"))
                .content()
                .doesNotContain(getDate(2).toString());
    }

    private void startCluster(int stateMachineVersion) throws IOException {
        cluster = ClusterFixture.start(
                Files.createTempDirectory(directory, "cluster"),
                LocalClusterSettings.DEFAULT
                        .withReplicaCount(1)
                        .withServerSetting("max_state_machine_version", Integer.toString(stateMachineVersion)));
        client = Bookings.openBook(cluster);
    }

    private Manifest runJob(int day, String outputName, Option... options) throws IOException {
        return runJob(day, outputName, () -> {}, options);
    }

    /** Runs {@code afterReadBack} each time that an archive has been read back, before its date is closed. */
    private Manifest runJob(int day, String outputName, Runnable afterReadBack, Option... options) throws IOException {
        JobContext context = JobContext.of(
                client,
                unit -> count -> {
                    if (unit.endsWith("verified")) {
                        afterReadBack.run();
                    }
                },
                warning -> {});
        return new EndOfDayJob(
                        context,
                        new EndOfDayRequest(
                                getDate(day), directory.resolve(outputName), "", Set.of(options), FINISHED_SOURCES))
                .run();
    }

    private JobContext createContext(LongFunction<CompletableFuture<Cut>> cutReader) {
        return new JobContext(
                client,
                (position, slices) -> cutReader.apply(position),
                Runnable::run,
                Awaiter.BLOCKING,
                unit -> count -> {},
                warning -> {},
                duration -> {});
    }

    private Manifest runJob(JobContext context, int day, String outputName) throws IOException {
        return new EndOfDayJob(
                        context,
                        new EndOfDayRequest(
                                getDate(day), directory.resolve(outputName), "", Set.of(), FINISHED_SOURCES))
                .run();
    }

    private CommandResult runCommand(int day, String outputName) {
        return cluster.runCommand(
                "eod",
                "--trade-date",
                getDate(day),
                "--output-directory",
                directory.resolve(outputName),
                "--finished-sources=7");
    }

    private List<String> readArchive(String outputName, int day) throws IOException {
        return readColumns(directory.resolve(outputName + "/fills-" + getDate(day) + ".csv.gz"), "fill_id");
    }
}
